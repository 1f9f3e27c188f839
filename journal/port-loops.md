# One loop for a plain request, from accept to close

## Problem

Over three nodes the port took 18 µs of system calls and 15 µs of other work for an announce, and the aim was 18 in all. A new connection took seven system calls and passed from an acceptor to a writer.
A kept connection, which is every one behind a proxy, was hardly cheaper although its floor is 10 µs against 17. It had a goroutine, and each request took a failed read, a wake-up from Go's poller, two deadlines, a look at its age and an allocation for the list of idle connections.

## The count

| for one announce | before: new, kept | now: new, kept | floor |
| --- | --- | --- | --- |
| System calls of its own | 7, 4 | 6, 2 | 4, 2 |
| Goroutines woken for it | 1 for each batch, 2 | none while the loop is busy | |
| Allocations | 0, 1 | 0, 0 | |
| Misses of the cache in the directory, one after the other | 4 | 2 | 2 |

## What was done

| change | why |
| --- | --- |
| A loop keeps idle connections in an epoll set of its own, and reads, handles and answers in turns of about 1 ms. | Waking a thread in a virtual machine costs more than serving a request. |
| `Finish` adds to a list that the loop takes at its next turn. It wakes only a loop that is parked. | The writers and their channel are gone, for TLS too. |
| A parked loop waits in Go's poller on a second epoll set, in which the first is enabled only meanwhile. | The first set cannot be in Go's poller, which would wake a thread for each event. A blocking `poll` keeps its processor until the monitor thread takes it. |
| The kernel is asked for a request's age only if its socket was not seen empty in the last 100 ms. | A shorter age counts as none, so no result changes. |
| A turn makes all its reads before it parses any. | System calls push the parser out of the instruction cache. This was not measured by itself. |
| A request's state stays with its exchange, which the loop reuses newest first. | One pool was filled on one processor and emptied on another. |
| Names are found by their first byte, and hex digits in a table. | Half of a hash's digits were mispredicted branches. |

## Results

The port with a fixed reply ran on one core of a shared Xeon, at 12,000 requests a second. Old and new took turns, for 2 s a run. The old is release 450a7c56.

| | before: µs | median, ms | now: µs | median, ms |
| --- | --- | --- | --- | --- |
| A new connection for each | 21, 17, 19 | 2.0 | 20, 19, 21 | 2.8 |
| Kept connections | 24, 22, 22 | 0.6 | 13, 15, 15 | 2.5 |

So a kept connection costs a third less, and waits 2 ms longer. A new connection gained nothing. It was already at the 16 to 19 µs of a bare C server, and so **18 µs with the handler is out of reach** for it. The changes to the handler were not timed apart.

## Not done

- **Closing without `shutdown`.** The look for late bytes would have to come before the send, and bytes that came between the two would make `close` drop the reply. The call's time is the transmission, which `close` would do in its place.
- **io_uring,** which was no faster in a bare server. Accepting makes a socket, an inode and a file either way.
- **Sending on the cluster's goroutine.** It would save the list, but one goroutine would then send all replies.

## The floor, counted again

A new connection with a fixed reply took 24 µs on one core of a shared Xeon, at 20,000 a second. The reply already shares its packet with the FIN, options are inherited, and the first read always finds the request.

| | share | can it go? |
| --- | --- | --- |
| `accept` | 19% | No. It makes an inode, a dentry and a file. |
| `recvfrom`, twice | 7% | The second is the look for late bytes, which is under 2%. |
| `sendto` | 13% | No |
| `shutdown` | 31% | Only its entry and lock, about 1%. The rest is the packet, and on loopback 24 points are the client's side. |
| `close` | 12% | No |
| Entering the kernel, and Go | 18% | |

So four calls in place of six would save under 1 µs, and could lose a reply. The kernel's part is at its floor.

The front end now sees 16 requests at a time. It parses them all, and then reads their rows of the directory together, so that the misses overlap.
The directory fell from 13% of the port's time outside the kernel to 9%, which is about 0.5 µs. Those are two profiles of different loads on a busy machine.
`BenchmarkAuthorize` took 1,965 ns alone and 1,723 and 1,100 with the prefetch, also on a busy machine. What remains is flat. Its largest part is a request's own memory, which has left the cache by the time of its acknowledgement.

## Wrong guesses

- **That a loop for each two cores was ample.** The rest of an announce became cheaper on the same day, and a new connection is now over half of it. So there is one for each core, and half of them only use spare time.
- **That a lone client would not notice the naps.** It would wait 1 ms for each request, so a loop naps only while other requests are under way.
- **That the monitor thread was 6% of the TLS process.** `perf report --comm` merges the symbols of all processes unless it also sorts by `comm`. It was 1 to 2%.
