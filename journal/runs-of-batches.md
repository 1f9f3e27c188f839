# Catching up by runs of batches, and couriers that never stopped

## Problem

`TestPromisesHoldThroughASpill` failed twice in CI while the host took 20 to 43% of the processor time. Totals were about 7 s old, against a promise of 5, more than 15 s after a member shard had come back. It passed on a quiet host.

The first guess was a read of the archive that waits for a spill. A build that logged each of the courier's calls showed otherwise.

| noise on the test's cores | result |
| --- | --- |
| 8 cores, one busy loop on each | passed |
| 8 cores, three on each | passed, and totals were fresh about 3 s after the shard's return |
| 6 cores, one loop on each, and another of high priority that takes them all for 40% of the time, in bursts of 20 to 200 ms | **failed as in CI**, with totals 7.1 s old |

Plain busy loops do not imitate steal, because the kernel runs a thread that has slept ahead of them. Under the bursts a round trip took about 200 ms.

## What the claims waited for

Round trips, one after another. The member shard had been down for 72 s, and was owed 3,000 usages a second.

1. Its 34 spilled batches took one round trip each, 7.7 s in all.
2. Each later batch of 2,048 took up to four: the cut that another member shard's delivery had begun, its own cut, the read of a shelved row, and its entry. That is about two batches a second, while one and a half came in. The rest took 10 s more.

## Options

| option | verdict |
| --- | --- |
| Larger batches in a backlog | Not built. A read waits for a mark that counts batches of 2,048, and would wait for good in an idle cluster if fewer were sealed. |
| One command with several batches | Not built. It needs a new level, so it would not help a held upgrade, and eight batches need fragments, which are round trips again. |
| The whole run in the cut's reply | Not built. Each cut for another member shard would encode it again, where announces wait. |
| Reading batches in memory through the query for spilled ones | Rejected on paper. If another courier has confirmed the batch meanwhile, the query goes on to the archive, which after a restore can hold that number from the lost history. |
| **Up to eight batches proposed in order without waiting, at every level; and at level 6 one cut seals up to eight** | Chosen. |

A member shard already ignores a batch that is out of turn, so a lost or reordered command costs only another cut. Batches whose findings rest on free copies still go one at a time. Without a backlog of over two batches nothing changes.
A run's spacing comes after it and not between its batches, so a read of that member shard can wait for eight.

`TestABacklogTakesFewerRoundTripsThanItHasBatches` counts at most 14 round trips for 24 batches in memory, which took two each, and 11 for spilled ones, which took one each.

## Result

The test ran on both builds at once, on 6 cores each, under the same bursts. Both had the fix below, and the later one also had other changes of that hour. The outage's length varies, and with it the backlog, so the pairs are not exact. The times are from the nodes' own watch on the outboxes.

| noise | build | spilled batches, and their time | totals last over 5 s old, after the shard's return | the test's checks |
| --- | --- | --- | --- | --- |
| As in the failed run | before | 17 in 1.4 s | 5.2 s | passed |
| The same, on a quieter host | before | 17 in 1.3 s | 1.4 s | passed |
| | with runs | 17 in 0.5 s | 1.0 s | passed |
| Bursts half of the time, and two loops on each core | before | 34 in 6.4 s | 95 s, and up to 15 s old long after the outage | not reached |
| | with runs | 17 in 0.6 s | 1.7 s, and never 4 s old again | not reached |

The first row is the failed run's twin, which had a shorter outage. The last pair was stopped after 225 s, before either had judged its record, and no run here went on to the test's restore.
So no run with runs of batches has met the failed run's 34 spilled batches, and the gain rests on these logs and on counting round trips.

## Former leaders went on delivering

The log of the second row showed another fault. A courier collects the next batch at once if the last had 512 items or took a period, and never asked whether its node still led. Its calls were forwarded, and succeeded.
So after a change of leader under load, two nodes sent every cut and every batch for the remaining 20 s, until the load ended. Nothing was counted twice. The failed run had no second courier at the time, so this was not its cause, and what it cost a benchmark was not measured.

A worker's calls to its own shard are now refused once its node has stopped leading. Calls to other shards are not, since a finalizer would take such a shard for one that is down.
