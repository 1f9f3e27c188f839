# Pacing windows by the load, and what is left of the tail

**Superseded in part** by [a-share-of-the-beat.md](a-share-of-the-beat.md), which replaces the pace.

## The problem

Runs that met a window failed from 114,000 announces a second, and those between two windows passed 130,000. All windows fall due at one moment. They were sealed and scored in 6.5 s whatever the load, and their findings were then judged at full speed.

We traced three nodes of 2 cores on a shared EPYC machine, at 58,000 new connections a second with a million peers. That is a model of half the usual size, and the generator noted its latencies for each 100 ms.

- **A window's work was a burst.** A node used 1.0 to 1.3 cores between windows, and 1.6 to 1.85 for the 8 s after one fell due. Judging alone took 0.4 to 0.8 of a core for its last 1.7 s.
- **Nearly all announces over 50 ms fell in collections.** With one every 3 s, about a fifth of the announces of its first 0.2 s were that slow, and under 1% of those between collections. Marking took 100 to 180 ms, and sweeping mattered little.
- **Pages and deliveries went on during a collection,** since leaders apply them outside the lane.

## What changed

| change | how | cost |
| --- | --- | --- |
| The pace follows the load | From 60 to 80% of the busiest node's cores, sealing and scoring stretch from 6.5 s to 25, or to three fifths of a window. Judging stretches from no rest at all to 10 s. Both end by 85% of a window, since the next is sealed with the priors that they leave. | **On full cores a verdict follows its due time by up to 35 s, where the aim was 10.** Findings also stay longer in the inbox. |
| Nothing new during a collection | A busy node starts no page and no delivery until it ends, or for 0.4 s. Nodes collect together, so this also spares the followers. | A total can be 0.4 s older. |
| Half of the lane is for late jobs only | On a busy node | Snapshots and compactions take longer there. |

None of them acts under 400 announces a second, and work that is already late is not paced. The 25 s end before a member shard stops waiting for a torrent shard.

## Four switches in one run

[A patch](patches/switches-for-the-tail.patch) turned four switches on and off every 3 s, in all combinations, and collected as often. So the host's noise fell on all alike. The model ran with 15 s windows and the new pace, for 51 such turns.
Each cell is a switch's effect by least squares, with its standard error, allowing for the part of the window.

| switch | over 50 ms in the 0.6 s from a collection's start, points of about 6% | mean there, ms | over 30 ms at other times, points of about 6% | verdict |
| --- | --- | --- | --- | --- |
| Nothing new during a collection | −5.5 ± 2.5 | −3.4 ± 1.8 | −0.3 ± 1.4 | Kept |
| Half of the lane's places | −4.9 ± 2.5 | −3.5 ± 1.8 | −2.4 ± 1.4 | Kept. Late jobs were given the other half afterwards, since followers fell 0.4 s behind. |
| A place rests again while others still wait | −1.9 ± 2.5 | −1.5 ± 1.8 | −2.8 ± 1.4 | Not kept. It may gain a little, and needs a longer run. |
| The port gives way every 0.6 ms of a turn | +5.9 ± 2.5 | +3.7 ± 1.9 | +2.0 ± 1.5 | Rejected |

These are two standard errors at most, from one run.

## All three changes together

One cluster had them on and off for alternate windows of 40 s. Each figure is the percentage of a window's announces that took over 50 ms, in order of time. A p99 of 50 ms allows 1.

| | off | on |
| --- | --- | --- |
| One node of one core, 16,000 a second over kept connections | 6.1, 4.4, 0.7, 0.6, 0.4 | 1.5, 2.0, 1.5, 0.9, 1.4, 1.3 |
| The model, 64,000 a second | 0.3, 0.6 | 0.8, 13.6 |
| The model with its files in memory, 76,000 a second | 0.5, 2.1 | 0.6, 2.5 |

The changes level the load: the busiest tenth of the model's seconds began at 178 and 186% of a core, and then at 158 and 170. **But these runs show no gain in the tail.** At 76,000 the host took 6 and 7 s from the machine in the windows without them, and 9 and 17 s in those with them.
In the window with 13.6, all three nodes fell idle together for about two seconds and the generator lost 0.5% of the run's announces. Other work shared the disk, which is the likely cause, but it was not traced. The single node shared it too, and its totals were exact.

## At full size

Three nodes of 4 cores took 135,000 new connections a second for 180 s on a quiet machine, with 2 million peers and 60 s windows. The builds took turns, and no total was wrong. The later one has other changes too, so this is not the gain of these alone. A third run of the earlier one had refusals on a contended host, and is left out.

| | 2651a0a9 | 641eff40 |
| --- | --- | --- |
| The worst p99 of 10 s, ms | 136, 107 | 78, 66, 74 |
| Runs of 10 s over 50 ms, of 16 | 4, 7 | 3, 3, 2 |
| The worst p99 of reads, ms | 197, 228 | 116, 137, 93 |
| A due window's longest wait, s | 9 to 11 | 25 to 26 |
| CPU for an announce, µs | 71 to 72 | 71 to 72 |

So the tail is a third lower, and **135,000 a second still misses 50 ms.** The target was 157,000. The misses now lie where sealing ends and judging begins, and not in a window's first 20 s.
We guessed that an inbox reaches the 262,144 findings from which it is judged without any pace. It does not: in one logged run at 110,000 a second each had about 79,000.
But that run's nodes were near 60% of their cores, and judged one window in 7.5 s and the next in 0.85. So near that load judging is still a burst. The next things to try are a least time for judging on any node with much traffic, and a higher weight for the small windows that come last.

## Reads after a split

Members' reads had a p99 of 0.6 to 1.0 s while a shard split. They did not wait behind queued work. A read [waits until every torrent shard is known to have delivered](reads-wait-for-the-outbox.md), and nothing was known of the new one until its first batch.
It now begins with its parent's times, which were asked for before it had acknowledged anything.

Four shards split into eight under 1,000 announces a second, with 40,000 peers and everything on two cores. The reads' p99 was 212, 413 and 52 ms before, and 13, 26 and 16 now, in turn. No total was wrong. The 514 ms of a storm are still not traced.

## Not built

| design | why not |
| --- | --- |
| Reads that overtake a leader's queued commands | The split's wait had another cause. On a torrent shard it would also break the reasoning above, since a child may serve before its parent's leader has applied the split. |
| Pauses in the second half of a long query | A storm's takes slices of 20 ms, which make the longest waits when they meet a collection. It needs a new argument for every such query, and there was no time to measure it. |
| Staggering the shards | Their ticks already have random phases within a second, and all are paced over the same time. |
| Rarer collections | They would need more than the present 1 GiB of garbage, and memory misses its target already. |
| Less CPU in the front end | Three quarters of it are system calls, and no function of the rest has 2%. |

## Wrong guesses

- **That the port's long turns held the others up.** They do, but an announce waits for the port too, and each time that it gave way a collector's worker or a slice went first.
- **That a pace can be one line from the start to a deadline.** If the deadline follows the load, every change of load makes the work halt or rush. So each page is given its time at the load of its moment.
- **That a generator with 4 cores offers 85,000 new connections a second.** It made 52,000, and the first profile is of that rate.
