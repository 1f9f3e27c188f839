# A node that stalled again after a pause took old announces for new

**Found by** a tester of the record, on real processes. It is what was left of [F11](F11-paused-node-submits-old-announces.md), and release 79328b7 has it too.

**How it showed.** A node was paused past the grace, ran for 20 ms, and was paused for 0.4 s more. It then acknowledged announces that had lain in its sockets for 15 s, and 1,048 of 1,500 deaf clients had 220 MiB for 140.
With one pause and then a fifth of the processor's time, 339 did. Clients that echo the `tracker id` were exact.

**Cause.** The node guessed a request's age from its own pauses. It remembered only the last one, and assumed that 300 ms of the clock are enough to read all that had queued.

**Fix.** The port asks the kernel how long each request has lain there (`tcpi_last_data_recv`), on new and kept connections, and for a TLS client's first message too. That covers every way in which a process can be late.
A wait under 100 ms counts as none, since the kernel's clock goes in ticks. A TLS client that hangs up sends an alert, which looks like new data, so its request is dated from the node's last reply.
The guess stays for a pause of the whole machine, which its kernel cannot time, and for systems other than Linux. What waits outside a paused machine is delayed by the network, as in `ARequestLaterThanTheGraceCountsTwice`.

| option | verdict |
| --- | --- |
| Keep the first pause while the queues are being read | Pauses that keep coming would never end it, and every announce would be too old. It also misses starved cores. Not built. |
| End the guess when `accept` finds nothing | Says nothing of kept connections. Not built. |
| `SO_TIMESTAMP` | It goes by the wall clock, which can step. Not built. |
| **The connection's `TCP_INFO`** | Chosen. |

The tester's script was then exact for 4,500 clients in each of three forms: two pauses, starved cores, and clients that had hung up. So it was for 12,000 after one pause, where 796 of 4,000 had been wrong, and for 1,000 on kept TLS connections.

**Cost.** One system call for each request, and two for the first over TLS. An announce that waits in a full accept queue for longer than the grace is now told to try again.

**Tests.** `TestAConnectionThatWaitsToBeAcceptedIsDelayed`, `TestARequestThatWaitsOnAKeptConnectionIsDelayed` and `TestTheAlertOfAClientThatHangsUpDoesNotMakeItsRequestNew` in `internal/frontend/port` fail without the fix.
`TestTheIdleTimeOfAConnectionIsNoDelay` guards against false refusals.
