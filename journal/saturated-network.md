# When the network is full

## Problem

On 1,000 virtual machines, three nodes stopped answering at about 16,000 new connections a second, and did not come back until the peers left. Their
processes were nearly idle, and the links between them went silent 27 times. We blamed the machines' tunnels, without proof.

## What the network alone carries

The control is a bare handler on the announce port's own server. Each machine's tunnel is one thread, whose cost grows with the number of senders.

| senders | new connections a second, and the tunnel's share of its core | most delivered |
| --- | --- | --- |
| 4 | 5,000: 45%; 10,000: 59%; 19,500: 78% | not reached |
| 40 | 5,000: 48%; 10,000: 63%; 19,800: 93% | 23,000, falling to 13,000 when offered 60,000 |
| 940, with 7 packets a connection in place of 8 | 3,200: 39%; 5,000: 54%; 9,800: 92% | 10,800 |

The kernel was not the limit. No listen queue overflowed, connection tracking was unused, and SYN cookies and repeated SYN-ACKs began only as the tunnel filled.
TIME_WAIT overflowed well before that, and harmlessly. With 44 senders, three real nodes served 20,000 a second at a p99 of 30 ms, and did so again within seconds of being offered 79,000.

So the first run's 5,300 a second on each node, with replication beside it, was within a factor of two of the ceiling, and its peers tripled their attempts at the first refusal.
That explains the start. It does not explain why the cluster stayed down.

## What was ours

`benchmarks/bottleneck.sh` reproduces it on one machine, by halving the nodes' links for 15 s. We expected the bare handler to collapse as well. It did not: with the same
eager peers it answered 3,600 to 3,700 a second while narrowed, and was well again in 5 to 10 s. The tracker, in two runs of four, acknowledged nothing for 25 s or more
*after* the links were restored.

The clue was a false alarm in its log: "this node's clock is far from the others'", by 6 s and then 18 s. Those were the ages of frames. With a fifth of the packets lost, TCP carried
a trickle, while the link went on taking up to 32 MiB of forwarded announces and their repeats. Heartbeats and votes waited behind them, no shard kept a leader, and every
announce was refused at once. A refusal takes as many packets as an acknowledgement, and brings the peer back, so the loss never ended. Announces were starving Raft's traffic.

## Options

Eager peers and a queue of 1,000 packets, unless stated. The machine was shared, with a load average of 20 to 70.

| option | acknowledged a second while narrow | failures end after | p99 |
| --- | --- | --- | --- |
| As it was, 4 runs | 460 to 1,800 | 25 s, 30 s, and twice not within 40 s | 9, 9, 42 and 51 s |
| Refuse announces for a jammed link (commit 6241619), 2 runs | 650 | 10 to 15 s | 17 s |
| Hold them, with 4 KiB allowed to wait | 610 | 10 s | 16 s |
| **Hold them, with 32 KiB**, 6 runs | 830 to 1,700 | 5 to 10 s; in one run, short of processors throughout, a few failed until the end | 8 to 16 s |
| A path of their own for the links | 4,100 | 5 s | 1.4 s |

Refusing looked as good until it met an unbounded queue, where it acknowledged nothing ever again. It also cut what stock peers got while the link was narrow, from 1,900 a second to 1,200.
Holding left those at 2,100 to 2,400. Its price is that a mild squeeze, which the old code sometimes rode out at 1,800 a second, now gets less.

A link counts as jammed only after half a second without acknowledgement. A plain limit on its queue would have hit healthy links, which take a megabyte at a time at high rates.

## What did not help

These were tried behind an unbounded queue, which is how the tunnels behave. Unchanged, the p99 was 27 to 35 s in five runs, and none recovered.

| idea | result |
| --- | --- |
| The links are torn down too soon: allow 30 s of silence and 15 s for a dial | 16 s in the first run, which convinced us, and 37 s in the second. |
| Allow silence by TCP's round trip (commit 129641b) | No link was lost, and the p99 was 32 and 38 s. With holding it was 19 and 27 s against 27 to 37 s, but the best run was short of processors and so offered less. Removed. |
| Shedding makes it worse: never shrink the room | 33 s. |
| Mark the links' packets for priority | Not built. An operator can already tell them by their port, or give them another network. |

With round trips above a second Raft has no leader, whatever the links do. Longer election timeouts would break the 2 s failover, so the queue itself has to go,
which [a later entry](throttling-connections.md) does.

## At full size

With nine nodes, each tunnel ran at half a core at 21,000 announces a second. When the storm's leader lost power the nodes began to shed within about three seconds, the eager peers
filled the tunnels, and this time the cluster came back by itself, mostly after 30 s and wholly after 90. The announces that waited out the election were acknowledged late, which shrank
the room just when the backlog needed it. One machine [shows the same](overload.md#a-leaders-loss) at that rate for each node, and no longer does. The large run has not been repeated.
