# Shedding

## Problem

A storm puts 90% of the load on one torrent, and a herd offers more than the cluster can take. Neither may slow the other
torrents, and `stopped` and `completed` should go last. Yet during a leader election thousands of announces must simply wait,
since a refused client stays away for up to a minute.

## Options

| option | verdict |
| --- | --- |
| A token bucket for each torrent and member | Not built. Any fixed rate is wrong on some hardware, and it refuses a storm that the cluster could have served. |
| One limit on announces in flight | Not built. The hot torrent, or a shard without a leader, would take all of it. |
| Dynamic thresholds: a key may hold a multiple of the room still free | Built first. Fair, with three arrays of counters and no tuning per site. |
| **The same, with room that shrinks while acknowledgements are slow** | Chosen. |

## What failed

With a fixed room of 12,288 a node never shed under a herd. Queues grew until the accept queue overflowed and the generator ran out of
descriptors. Offered 120,000 to 200,000 a second, commit `e4c0354` sent no 503 at all, acknowledged announces took 0.7 to 1.2 s at p99,
and the acknowledged rate fell from 108,000 to 73,000 a second. A room large enough for an election is too large for overload.

The two differ in one thing: a shard without a leader sends no acknowledgements, and an overloaded node sends slow ones. So the room
follows their mean wait. At 110,000 a second on the same kind of machine, commit `7e291cb` acknowledged 99%, at a p99 of 173 ms, and
refused the rest at a p99 of 52 ms.

The price is that a node whose replies are slow for half a second for any other reason refuses a few announces that it would
have acknowledged late.

## A leader's loss

We believed that this room covered an election at the peak. It did for even traffic, but not for a storm, and for two reasons.

- One torrent may hold only half of the ordinary places: 5,376, or 0.6 s of a storm on one of two surviving nodes. A silent leader is replaced after 1.1 to 1.3 s.
- The announces that waited are acknowledged late, as are those behind them, and that read as overload. Two slow tenths of a second leave one torrent 2,389 places,
  which is less than a storm's backlog on one of nine nodes. So [they shed](saturated-network.md#at-full-size) just as the new leader began to serve.

We froze the storm's leader with SIGSTOP while `bench` announced to the other two nodes, with 60,000 peers in the storm and 400,000 beside it, on a shared EPYC.
For the nine nodes' case the two had that rate each, 50,000 other peers, and one core with two busy loops, so that the backlog took some tenths of a second.

| announces refused, by run | before | now |
| --- | --- | --- |
| 10,000 a second on each node of 2 cores | 10,744, from 0.6 s on | 0, 0, 0; the slowest took 1.4 s |
| The same with SIGKILL | 135, under the new leader | 0 |
| The same with SIGSTOP and no storm | 0 | 0 |
| 2,600 a second on each starved node | 366, 316, 0, all after 1.2 s | 0, 0, 0, 0 |

| option | verdict |
| --- | --- |
| A room four times as large | Not built. It still shrinks at the wrong moment, and half of it is closed to the storm. |
| Leave out the waits of those who sat through the election | Not built. Those who queue behind them are late too. |
| Wider limits on the same counters for a while | Dropped. When the while ends with a shard still stuck, its 29,000 announces would shut out everyone else. |
| **A second room of 32,768, open while a shard is silent and three times as long after, up to 3 s** | Chosen. One torrent may take nine tenths of it, and nothing shrinks meanwhile. |

Only a node that was keeping up opens it. At first that meant no slow acknowledgement in the last tenth of a second. But a starved node answers in bursts, and
in a simulation of that the gaps kept the large room open for good. Now the last acknowledgements must have been quick, however long ago they came. In real herds of nearly two
and of two and a half times what the nodes could take, the second room never opened.

The price is that an overload which begins with an election is shed up to 3 s later. A node that was already overloaded still refuses during one. The room also stays under the port's limit on
connections, so its full size takes 46,000 descriptors. The runs above had 20,000, which gives 14,532 places.

## Distance

With nodes 20, 50 and 80 ms apart and the middle one down, an announce takes up to two trips of 80 ms. That read as overload, so the room shrank to 896 places for
one torrent, while a storm of 7,500 a second on a node needs 1,300. Between 23 and 34% of it was shed for as long as the node stayed down.

| option | verdict |
| --- | --- |
| Measure waits against the least recent one, as CoDel does | Not built. Under a lasting overload the least wait is the standing queue, so the room would creep back to its full size. |
| A threshold in the configuration | Not built. It is wrong by default, and the right value changes with who is down. |
| **Allow two of the fastest round trips to the farthest node** | Chosen. The nodes probe each other anyway, and the fastest of seven seconds has no queue in it. |

`benchmarks/sites.sh` then measured it, with the middle site falling silent. Its kernel had no netem, so the links are TUN devices with a delay. In a first run on a busy machine, a node shed 190
announces though none waited for an election. We put that down to the room, which shrinks by a third each tenth of a second, while at that distance a step shows its effect only 160 ms later. It now
shrinks more slowly in proportion.

In three runs of `b88af4c` the storm went unacknowledged for 1.80 to 1.87 s on one node and 2.05 to 2.16 s on the other. The first shed 0, 0 and 55 announces, and the second 1,019 to 1,723.
That is about what arrives after 1.95 s, when the second room is full at a limit of 20,000 descriptors. So the target is missed by a tenth of a second or two. Silence, two votes and two
trips add up to only 1.5 s. We did not trace the rest, and suspect TCP's slow start under the 2 MB that have queued up.

## Requests that waited in the kernel

Counting without `seq` assumes that no request first arrives later than the grace. A paused process breaks that: on waking it
reads old requests that look new. Socket timestamps would tell, but only on Linux and not through TLS. Instead the process notes
every 100 ms that it runs, and after a gap longer than the grace it refuses everything for 300 ms.
