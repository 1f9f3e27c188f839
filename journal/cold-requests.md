# An announce's own memory is cold

## Problem

Once [kept connections stayed in the loop](bugs/S71-connections-leave-the-loop-for-good.md), the port and the front end were still 29% of a node's profile at full size with a node dead. That was 20 µs for each announce that the node was asked, of which 8 were its two system calls and epoll.

The rest had no large item, and far too much time on lines that do nothing. `attemptEnded` spent 0.3 to 0.5 µs on its first look at the request. An announce is read, acknowledged and sent in three steps, with a beat of other work and often another core between them.
It had seven objects: the exchange and its two buffers, the request, its command and two closures. A loop also had a map of its connections, and the connection. Each step missed them one after the other, and [a miss costs by the page](an-aged-shard.md#what-a-cache-miss-costs).

## The count

| for an announce on a kept connection | now | floor |
| --- | --- | --- |
| System calls | 2, and a share of a turn's | 2 |
| Allocations | 0 | 0 |
| Packets | 3 with the generator's pool | 2 |
| Cold objects in each step | 2 to 4, fetched for 16 announces at once | 1 |

The third packet is the client's. The generator's pool is first in, first out, so a connection rests for over 40 ms after a reply, and the client's kernel acknowledges that by itself. One node counted 231,748 requests, 464,853 packets in and 235,527 out.
A proxy that takes its newest idle connection should send that acknowledgement with the next request, which was not measured. A reply that takes over 40 ms adds a fourth packet. A server can change neither, and the generator was left as it is, so that its figures stay comparable.

## Options

Two live nodes of 2 cores took 30,000 announces a second, with 2.5 or 5 million peers, on a busy shared EPYC. Each node ran one of the two builds, and then they swapped. Figures are seconds of CPU in a profile of 20 s, for the two pairs.

| | without | with | verdict |
| --- | --- | --- | --- |
| **Each step fetches its batch first.** The command and the decoded reply leave the request, and a slice replaces the map. | 18.6, 19.9 | 17.9, 19.1 | Chosen |
| An exchange and its buffers are one object | 16.3, 17.6 | 16.1, 18.0 | No gain shown. Kept, since it is two allocations fewer for each new exchange. |
| **Kept connections are edge-triggered** | 0.45, 0.42 in epoll | 0.27, 0.26 | Chosen. That would be 1% of the node. |
| Profile-guided optimization, with a profile of the same build and load | 17.7, 20.8 | 18.0, 21.5 | Rejected [again](rare-collections.md). The build took 9 minutes of CPU. |
| Huge pages for one node's whole heap, made beforehand | 22.7, 23.3 | 20.2, 23.3 | Not shown, [a fourth time](an-aged-shard.md#huge-pages-a-third-time). My script had spoilt the generator's saved state before these runs, so their totals say nothing. |
| Naps of 3 ms in place of 1, at 25,000 a second | 16.0, 15.8 | 15.4, 15.3 | Rejected. It saves 3%, and each announce waits for two naps. |

The cluster gives outcomes to opaque callbacks, one by one, so the front end could not see a batch. Its callback now only adds to a list, and the first starts a goroutine that Go runs next on the same processor. That is one more hand-off.
Having the port's loop do this step would save both hand-offs, whose mean wait was 0.8 ms in a busy stretch at full size. It was not built: the loop is the longest serial stage already, and streams and relays would need a second way.

## By themselves, on a machine that ran nothing else

Two live nodes of 4 cores took 50,000 announces a second from 300,000 peers, in three alternating runs of 10 s. Figures are µs over both nodes, and totals were exact. The cores waited 85, 1 and 5 s for their host in the runs without, and 6, 1 and 5 s in those with.

| | without | with |
| --- | --- | --- |
| Fetching in batches | 73, 58, 64 | 60, 57, 60 |
| The same two builds, side by side in the runs without | 73, 58, 64 | 71, 57, 62 |
| Edge-triggered | 71, 57, 62 | 60, 57, 60 |
| The same two builds, side by side in the runs with | 60, 57, 60 | 60, 57, 60 |

The alternating runs differ by less than their range. Side by side, **fetching gains 2 to 3%, and edge-triggering nothing that a whole node shows.** A small site on a quiet machine has warmer caches than the full size. There the front end's own time fell from 1.5 to 1.2 times that of its system calls, in two single profiles on different hosts.

## What is left

Sending takes 5 µs of the kernel's time on separate machines, and reading 2. A new connection takes 24 µs of it on loopback, against 9 for all of the front end, and that part [is at its floor](port-loops.md#the-floor-counted-again).
Outside the kernel, no function of the front end but the fetching itself has over 1.2% of a node. The directory's rows and the log of latest announces have that much, and both are misses that already overlap.

Forwarding and replies make 7% of a node's garbage while windows are judged. A caller may keep its reply, so they were not pooled. No work for a dead node showed in any profile.

## Wrong guesses

- **That a dead node moved requests out of the loop.** It was the pool.
- **That the compiler had something to gain in the coders' small functions.** Their time is the first touch of a cold buffer.
