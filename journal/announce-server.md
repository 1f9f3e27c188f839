# The announce port's HTTP server

**Superseded in part:** [loops](port-loops.md) have replaced the acceptors and writers, and serve kept connections too.

## Problem

Four announces in five arrive on a connection of their own. Earlier measurements of other trackers had an empty handler take
two cores at 20,000 new connections a second, and Lanternhold's peak must fit on four.

## Options

All three were built behind the same handler. Commit `7e291cb` holds them (`internal/frontend/port/rivals.go`, chosen by
`LANTERNHOLD_ENGINE`). The bare handlers remain in `benchmarks/baseline`.

CPU per announce with a fixed 350-byte reply, on 4 pinned cores of an idle EPYC (family 26) virtual machine, 3 s a rate:

| new connections a second | `net/http` | fasthttp | our own |
| --- | --- | --- | --- |
| 1,000 | 218 µs | 150 µs | 89 µs |
| 7,000 | 115 µs | 96 µs | 30 µs |
| 20,000 | 77 µs | 65 µs | 21 µs |
| 50,000 | 53 µs | 48 µs | 15 µs |
| 100,000 | p99 1.5 s | p99 0.4 s | 13 µs, p99 22 ms |
| keep-alive, 20,000 (busy machine) | 36 µs | 27 µs | 20 µs |

The whole cluster (3 nodes of 4 cores, 2 million peers, commit `e4c0354`, a slower EPYC, one run each):

| | `net/http` | fasthttp | our own |
| --- | --- | --- | --- |
| Most acknowledged a second, under overload | 50,000 | 63,000 | 108,000 |
| CPU per announce then, all nodes | 222 µs | 175 µs | 93 µs |

## Choice

Our own, although a library would be less to maintain. It nearly doubles what the cluster can take, and the part of HTTP
that a tracker needs (GET, no body) is a 130-line parser, fuzzed against `net/http`.

It is not a full event loop. That would need its own timers, buffers and a second path for TLS. Only the common case is special:
a whole request that asks to close takes `accept`, `read`, `send` and `close`, and no goroutine. Anything else is handed to Go's
poller and a goroutine, which is also the only path on other systems. Both share the parser and the reply.

The design rests on four things. They went in together, so we do not know each one's share.

- The listener is taken out of Go's poller, and an acceptor that found work naps for 1 ms. A thread then wakes for a bunch of
  connections and not for each. This costs about 1 ms of median latency (1.8 against 0.6 ms).
- `TCP_DEFER_ACCEPT` makes the first read succeed, so the socket is never registered anywhere.
- `MSG_MORE` lets the reply and the FIN share a packet.
- Raw system calls keep the scheduler from handing the processor to another thread.

## Wrong guesses

- We expected fasthttp to be well ahead of `net/http`. On new connections it saves a sixth: the cost is the goroutine and the
  poller, which they share.
- We expected a load generator on epoll to be about as cheap as the server. It takes 60 µs a request, 93% of it in the kernel.
  On loopback the caller of `connect` runs both ends of the handshake, so every server figure here leaves that work out.
