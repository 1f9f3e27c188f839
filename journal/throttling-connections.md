# Throttling connections on a full link

[A later design](admission.md) replaced much of this, and renamed the tests.

## Problem

Behind a deep queue the cluster [stayed down](saturated-network.md) after its overload had ended. Three cases show it on one machine, with three nodes and their peers on six cores.

| case | load | links | fault |
| --- | --- | --- | --- |
| Lost leader | 60,000 impatient peers, 6,000 a second | 37,500 packets a second each, with a queue of 26 s | The storm's leader loses power, and stays dead. |
| Squeeze | the same | the same | The links carry a tenth for 10 s. |
| Narrow | 9,000 a second, each tried six times | 40 Mbit/s each way, which the storm's leader nearly fills | They carry 10 Mbit/s for 15 s. |

## Which part is ours

| acknowledged a second at the end | bare handler | before | now |
| --- | --- | --- | --- |
| Lost leader | 5,996 | 0 | 5,900 to 6,000 |
| Squeeze | **0** | 0 | about 6,000 |

The bare handler is the announce port's server with a fixed reply. After the squeeze it stays down as well, with 290,000 packets queued on each link. Every SYN is repeated six times within a peer's
patience, each copy is answered, and each late answer draws a reset. So no change behind the port could have helped: not longer timeouts, and not cheaper refusals.

The lost leader is ours. One survivor gets two thirds of the peers, which with replication is nearly all that its link carries. The peers that waited for the dead node come back in a bunch, and queue
a quarter of a second. This kernel's TCP is BBR, which sizes its window by the shortest round trip, so the link between the nodes then carried a trickle: probes took 1.5 s where a client's handshake took 0.45 s.
Announces were refused, the peers came back at once, and the rest went as in the squeeze.

## Options

| option | verdict |
| --- | --- |
| Refuse sooner, or hold longer | A 503 costs as many packets as an acknowledgement, and a held announce has cost most of them already. |
| Reset new connections | Two packets, but Transmission's second failure costs it five minutes, where a repeated SYN costs a second. Not built. |
| Loss-based TCP between the nodes | It would keep its window behind a queue, and do worse under loss. It does nothing for the squeeze. Not built. |
| Drop a random share of SYNs with a socket filter | Built first, and it worked. This kernel allows such a filter only to a privileged process, which a node should not be. |
| **Have the listener ignore SYNs for a share of the time** | Chosen. It switches `IP_MINTTL` each millisecond, which any process may set on its own socket. The lost leader and the squeeze recovered as well with it. |

A signal must not be open to fakes or to other faults. Silent nodes alone would close a node that is cut off, which owes its clients a 503. Slow handshakes alone could be staged by anyone, without a passkey.
A queue on the node's own link lengthens both, so the throttle goes by the lesser.

## What each step did

| step | lost leader, last 30 s | narrow |
| --- | --- | --- |
| Hold the queue near 100 ms | 2,032 a second | Never recovered. |
| Near 15 ms, and engage at 100 ms | 6,019 | Recovered, and fell back 35 s later. |
| Smooth the count of SYNs, and weigh a client's trip three times | 5,942 | One run of two passed. |
| Switch `IP_MINTTL`, and correct the count | 5,935 | Never recovered, in one run. |
| Send no batch again while its answer is queued, and let the room shrink again | 5,984 | One run of three passed. |

The lost leader's cause ends 15 s after the loss, when the last peers that waited for it have come back. The former rate returned at once in two runs, and after 10 s in two.
The squeeze recovered from the first step on. Its queues were empty 3 s after the links were restored, and from 5 s on the peers had their former rate.

The last step was two faults of our own. A follower sent a batch again after 1.5 s and ignored the answer to the first copy, so a link that was 1.5 s behind carried replies that nobody took. And the first build had stopped
the room from shrinking while throttled, so a follower whose own link was free queued seconds of announces for a leader whose link was full. The room now only allows for 150 ms more of round trip. The two were not measured apart.

## Telling a queue from a route

This section describes the second throttle. [The third](queue-or-route.md) replaced its checks.

The first throttle went by delay alone, and [shut healthy ports](bugs/throttle-shuts-a-healthy-port.md). Two things now stand between a delay and a dropped SYN.
It needs a sign of overload: a surge of connections, or a stall of 0.8 s. And a check nearly closes the port, and waits until the delay has gone or has stopped setting records. What is left is put up with.

| option | result |
| --- | --- |
| Never go below the rate lately served | Not built. In the squeeze the repeated SYNs and that rate together leave almost nothing to drain the queue with. |
| End a check after 0.3 s without a queue, and check after each second of queue | Jitter's dips ended checks, and in a model a surge on such a route was throttled for up to a minute. The lost leader ended at 4,954 a second. |
| A check of a full second with a closed port, repeated only after 3 s of queue or at half the estimate | The lost leader fell to 4,137. A closed second piles up peers whose SYNs fill the link. |
| Take half the estimate during a check, once the queue has gone | 4,667. |
| Learn no usual trip from a growing queue | The squeeze had taught it 105 ms. But one blip in a check passed for a route, and the lost leader fell to 3,782. |
| Take back the last two steps of growth when a queue shows | 5,377. The estimate had overshot by half. |
| A foreign delay must last a third of the check, and its jitter is forgotten if a queue follows | 5,556, where the first throttle gave 5,330. |

The first figure is of the last 30 s of 110, the second of 90, and the rest of 85, which include the recovery. Each is one run on a busy machine, and each row builds on the one before.
At full length the lost leader ends at 6,011 and the squeeze at 5,968. The lost leader's former rate is back 15 s after the last waiting peers return, against 20 s for the first throttle on that day. The squeeze's is back after 5 to 10 s.

A model of a route without a limit gave the following, in 40 runs each at 370 announces a second. A client is lost if it is not connected within 10 s.

| hiccup | then | runs with a dropped SYN | runs with a lost client | most lost |
| --- | --- | --- | --- | --- |
| 0.6 s | steady, or jitter of up to 600 ms | 0 | 0 | 0 |
| 0.6 s | 0 to 1,500 ms | 4 | 0 | 0 |
| 2.5 s for 4 s | 50 ms, or 0 to 120 ms | 40, for up to 5 s | 0 | 0 |
| 2.5 s for 4 s | jitter of 500 or 600 ms | 40, for up to 11 s | 8 | 16 |
| 0.6 s, as the load doubles | steady, or jitter of up to 600 ms | 32 to 40, for up to 8 s | 1 | 30 |
| 2.5 s for 4 s, as the load doubles | the same | 40, for up to 17 s | 10 | 967 |
| the stall, the doubled load, or both | 0 to 1,500 ms | 40, for up to a minute | 5 to 25 | 6,466 |

Keeping the jitter after two foreign verdicts in a row changed nothing, and was removed.

## Wrong guesses

- We took a queue of 100 ms to be harmless. At that length the peers that waited piled up on one node until their SYNs alone nearly filled its link.
- We took the listener's count of drops for a count of SYNs. With `TCP_DEFER_ACCEPT` it also has one packet of every handshake, and the estimate of the link ran up to 60,000 a second.
- A delay that is not ours was first put up with once it stayed within 50 ms. A jittery route never did, and a full buffer of seconds did.

## Cost

- A dropped SYN costs its client a second or more, and `stopped` cannot be told from the rest. That wait is part of a request's way to the node, which counting assumes to be within the grace. So is the wait in a full queue.
- A connection that is made while the listener ignores SYNs inherits that until it is accepted, about a millisecond later. The second packet of a long ClientHello can be lost to it. HTTPS was not measured on a full link.
- Other traffic that fills a buffer on the way can cost [some seconds of dropped SYNs](queue-or-route.md#what-no-reading-can-tell).
- A healthy port asks for the round trip of 160 handshakes a second at most.

## What is left

Other traffic can keep a queue of seconds, and so can clients that never open a connection, or a proxy that hides their round trips. `TestKnownBugAQueueOfSecondsLeavesNoLeader` shows that no leader is kept then.

**The narrow case was not fixed by any of this,** and [a later entry](leader-window.md) takes it further. It used to stay down in two runs of two. With the last step it passed once, and twice was back at 9,000 a second or near it only for moments, and then stayed at 4,000 to 8,000.
Without the squeeze 79328b7 carries that load, with a p99 of 100 to 300 ms. The link that fills is the leader's, with entries and the replies for the other nodes' clients. Their own links are free, so their throttles see
no queue, and they go on forwarding. The leader is found slow, its shards move, and the next leader fares the same. Without sockets, a link that carried two thirds of the load acknowledged nothing.

| tried for it | result |
| --- | --- |
| At most 1,024 announces under way on a link, for 10 s after it had a backlog | Failed, in one run, and that test still acknowledged nothing. Removed. |
| That, and a throttled node finds nobody slow | Failed in two runs. The followers' throttles let go, and they then judged the leader as before. Removed. |
| Once engaged, the throttle also takes its own announces' mean wait over 100 ms for a queue | Failed in two runs. The 503s nearly ended, but 1,500 to 3,000 attempts a second still broke off, and 7,000 to 9,000 were acknowledged. Not kept. |

The throttle that checks its delay failed the narrow case in two runs of two, at about 7,000 a second. Nothing here has run on separate machines.
