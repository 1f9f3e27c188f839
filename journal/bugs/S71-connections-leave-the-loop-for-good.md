# S71. Connections leave the port's loop for good

**Found by** the tester of the full size, as a lead: with a node dead, most requests went through `stream.serve`, and the port's share of the profile was 37% in place of 19.

**Cause.** The dead node had nothing to do with it. A connection whose first read did not bring one whole request got a goroutine, and kept it until it closed. `TCP_DEFER_ACCEPT` usually hides that, but it gives up after a second. The generator opens its pool beforehand, as some proxies do, so the whole pool was accepted empty. A later profile of three live nodes showed the same.
By the code, a SYN cookie in a burst of connections did it too, as did a PROXY header in a packet of its own, one request in pieces, two at once, or one reply that did not fit. A proxy's connections last for days, so they could only drift that way.

**Options.**

| | verdict |
| --- | --- |
| The loop keeps a connection that is accepted empty | It mends one way out of five. |
| The loop handles every state itself: partial requests, unsent replies, lingering, and their three time limits | Not built. TLS and other systems still need streams, so all that would be written twice. |
| **A stream gives its connection back with the next whole request** | Chosen. The loop sends that reply and keeps the connection, as it does for one that another loop has accepted. |

Go's poller lets go of a descriptor only by closing it, so the loop gets a duplicate. An excursion takes a goroutine and about six more system calls. A client whose every request comes in pieces pays that each time, which was not measured. A kept connection over TLS is still a stream.

**Gain.** Nodes of 4 cores took 50,000 announces a second from 500,000 peers, over 1,500 connections each that were opened beforehand. These are three alternating runs of 15 s on one quiet EPYC, whose cores waited at most 1.5 s in all for their host in a run. Totals were exact.

| | before: µs over all nodes | p99, ms | after: µs | p99, ms |
| --- | --- | --- | --- | --- |
| Two live nodes | 76, 79, 77 | 79, 29, 23 | **56, 57, 61** | 20, 20, 21 |
| Three | 99, 100, 99 | 26, 19, 19 | **75, 76, 80** | 17, 17, 18 |

**Tests.** `TestAKeptConnectionReturnsToALoop` takes each of the five ways out, and all five failed before.

`TestEachClientGetsItsOwnRepliesWhileConnectionsComeAndGo` failed in 3 runs of 40 on the old code, with one descriptor left. My first guess was an eviction that was still closing it, and a lock for that changed nothing. The test counted while the connection of a client that had hung up was still in the kernel's queue. It now sends one last request first, with the same limits, and passed 150 runs.
