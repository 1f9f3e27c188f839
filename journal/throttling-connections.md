# Throttling connections on a full link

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

## Wrong guesses

- We took a queue of 100 ms to be harmless. At that length the peers that waited piled up on one node until their SYNs alone nearly filled its link.
- We took the listener's count of drops for a count of SYNs. With `TCP_DEFER_ACCEPT` it also has one packet of every handshake, and the estimate of the link ran up to 60,000 a second.
- A delay that is not ours was first put up with once it stayed within 50 ms. A jittery route never did, and a full buffer of seconds did.

## Cost

- A dropped SYN costs its client a second or more, and `stopped` cannot be told from the rest. That wait is part of a request's way to the node, which counting assumes to be within the grace. So is the wait in a full queue.
- A connection that is made while the listener ignores SYNs inherits that until it is accepted, about a millisecond later. The second packet of a long ClientHello can be lost to it. HTTPS was not measured on a full link.
- When a node's clients and the other nodes all move 100 and 300 ms farther away at once, it drops SYNs for up to 8 s, by a model of the link.
- A healthy port asks for the round trip of 160 handshakes a second at most.

## What is left

Other traffic can keep a queue of seconds, and so can clients that never open a connection, or a proxy that hides their round trips. `TestKnownBugAQueueOfSecondsLeavesNoLeader` shows that no leader is kept then.

**The narrow case is not fixed.** It used to stay down in two runs of two. With the last step it passed once, and twice was back at 9,000 a second or near it only for moments, and then stayed at 4,000 to 8,000.
Without the squeeze 79328b7 carries that load, with a p99 of 100 to 300 ms. The link that fills is the leader's, with entries and the replies for the other nodes' clients. Their own links are free, so their throttles see
no queue, and they go on forwarding. The leader is found slow, its shards move, and the next leader fares the same. `TestKnownBugFollowersOverrunALeadersFullLink` shows this without sockets: a link that carries two thirds of the load acknowledges nothing.

| tried for it | result |
| --- | --- |
| At most 1,024 announces under way on a link, for 10 s after it had a backlog | Failed, in one run, and that test still acknowledged nothing. Removed. |
| That, and a throttled node finds nobody slow | Failed in two runs. The followers' throttles let go, and they then judged the leader as before. Removed. |

The next thing to try is a throttle that, once engaged, also goes by the wait of the node's own announces. Nothing here has run on separate machines.
