# The tail at fifteen nodes, traced

## Problem

At 100,500 announces a second, feature level 2 had a p99 of 54 to 83 ms against the last release's 37 to 52. And p99.9 had been 300 ms or more at every rate. Neither had been traced.

## Method

A throwaway build logged, four times a second, the longest of each kind of wait: the replication loop's turn, the sync, the commit, the queue of each state machine, each command, the probes, and
a sleeping goroutine's lateness. The generators kept a histogram for each second. It ran as commit `29fd917` on 15 virtual machines of 4 cores with 20 million peers and 15 s windows. A bare handler on them
had a p99 of 19 ms and a p99.9 of 41 at 201,000 a second.

| offered a second | p50, ms | p99, for each 28 s | p99.9 | p99 of 3 s between finalizations | during them |
| --- | --- | --- | --- | --- | --- |
| 100,500, at first | 20 | 37, 41 | 55, 67 | | |
| 201,000 | 35 to 40 | 104, 126, 167 | 167, 221, 317 | 55 to 90 | 100 to 270 |
| 100,500, afterwards | 23 to 25 | | | 38 to 62 | 75 to 170 |

## What it showed

**The tail is finalization.** It fills half of every 15 s. Seals and the findings of a page came as commands of up to 260 KB, which ran for 20 to 40 ms on each replica without giving way.
A node then made 190 MB of garbage a second, and its collections marked for 250 to 450 ms. Where the two met, one such command took 186 ms, and every stage on that node waited. The worst node
of fifteen then sets the p99.9. The ledger's batches of 71 KB had held member reads for 15 to 45 ms in the same way, and were cut before this run.

**The rest is the machines.** With a core idle, threads waited for a processor 1.1 times as long as they ran. A barrier, which waits for no beat and no disk, took up to 35 to 45 ms in every quarter of a second.
That keeps the median near 35 ms at 201,000 a second, so a p99 within 30 ms of the bare handler's is out of reach there.

**It was not** the loop, whose turn passed 15 ms in 42 of 5,400 quarter seconds, or the disk, at 60 ms at worst, or lost segments, at 6 a second at most.

**A lost node** gave a p99 of 796 ms over 3 s and 55 ms over the next 3. Nothing was refused. The rebuild took 14 s, and could not be told from the finalizations around it.

## What we tried in the replication layer

| change | result | verdict |
| --- | --- | --- |
| Send learners no heartbeat for a round of reads | The directory's leader had led 16% of the slow announces, where 7% was its share. This saves it 24 of 28 frames a round. The gain was not measured apart. | Kept |
| Beats of 4 ms, and no snapshots, by turns of 30 s | The hosts took up to a third of a core away, and p99 rose from turn to turn whatever the setting | No result |
| Hold overdue work of followers to half the processors | On one machine, p99 of 15 s was 38 to 181 ms against 29 to 122 and worse | No result, so not kept |

That run of five minutes at 201,000 a second had 0.7% refused and a p99 of seconds, so the rate was not sustained on those hosts. Finalization changed afterwards, and fifteen nodes were not run again.
