# A node that is sick but not dead

## The problem

With 200 ms of delay on the storm's leader, half of all announces were refused while the status showed nothing wrong. With 10% loss, p99 through
the healthy nodes was 1.7 s. A build that was told which node was sick recovered, so the work was in telling. [The page of earlier measurements](earlier-measurements.md#sick-nodes)
has the method and the results.

## Two designs

**Judging.** Each node compares its links, and a node that a majority finds slow gives up its shards.

**Placement by commit time** (`bf4aace`). Each node publishes the slow end of the round trips to its nearest peer, and a leader gives way to a voter that has less than half of it.

Both used the same probes. Cells are p99 in ms through the healthy nodes with the fault on a leader: the worst of three seeds, and one run on separate machines.

| fault | simulated: judging | placement | real: judging, first build | placement |
| --- | --- | --- | --- | --- |
| 200 ms of delay | 8 | 8 | 29 | 41 |
| 10% loss | 7 | 7 | 81 | 58 |
| 5% loss | 7 | 7 | 51 | 218 |
| 2% loss | 7 | 7 | 42 | 172 |
| Pauses | 7 | 253 | 38 | 421 |
| A choked link | 8 | 4,048, and refusals | 823 | 435 |
| Changes of leader, all faults and restarts together | | | about 120 | about 190 |

A paused node sends no probe while it is paused, so by its own measure it is fast. A choked leader never sees a follower catch up, so it cannot hand over.
Both can be mended, by taking the others' measurements and letting them vote the leader out, but that is the first design. Placement also has no cause to name,
and nothing for `/readyz`. Judging stays.

## What the first build got wrong

| found | cause | change | after |
| --- | --- | --- | --- |
| 32 busy loops went unnoticed, with a p99 of 110 ms and more | The kernel runs a thread that wakes for microseconds at once, so echoes were prompt while the shard's thread crawled. The simulator had modelled starvation as pauses. | A node reports how long its threads wait for a processor: about 220% of their running time, against 12 to 20%. | 29 ms |
| 81 ms at 10% loss, with every leader gone | The sick node's announces came in a burst after each timeout, and held the hot shard. | Leaders pace a distrusted node's announces. | 29 ms |
| Three sites were found sick, in the simulator | A step to a longer route looked like stalls for as long as the old minimum was remembered. | Stalls count from the last two seconds' minimum. | none |
| Two verdicts in 10 minutes on three real sites, and about 20 among fifteen nodes on noisy hosts | An import makes a node's threads wait for each other, and one busy spell gave three stalled seconds. | A node that uses half its cores is not starved. Stalls must last 7 s. | 3 among fifteen, all while loading; three sites were not run again |
| With five of fifteen on probation, two nodes led 15 groups each and not 5 | Each verdict loads the rest. | Stalls and starvation add nobody once a sixth are on probation. | no worse than without judging |
| Healthy nodes' `/readyz` failed together for 3 s | No node is ready while a shard changes its leader. | A node that reaches a majority stays in service for 5 s. | |
| At 2% loss the sick node's p99 was 240 ms, and its `/readyz` passed for over 30 s | Its clients' losses are not in its own timings. | 1% of loss withdraws it. | simulated only |

## Smaller decisions

- **Loss comes from TCP's own counters.** At 2%, too few of 20 probes a second are hit to tell within 10 s.
- **Probation lasts a minute and more,** since a node that leads nothing looks better than it is.
- **Only an echo can show that a clock is behind.** A late frame gives a lower bound alone, and had been read as an error.
- **Member reads still wait for the directory's leader.** Skipping that would honour a revoked token. Moving the leader was enough.
- **A full disk is treated as a stuck one.** That case already kept the directory current from memory. A ballast file would fall to whatever filled the disk.
  A store in memory would have to take the directory's archive, with every torrent file. The cost was that a node could not start on a full disk, [until later](own-work.md#a-full-disk).

## Not explained at the time

[A later entry](own-work.md) takes these up.

A choked leader left a p99 of 2.2 s in one of two runs, mostly in the first seconds after the ten allowed. The generators shared a machine, and may have been working off their own backlog.
The p99.9 at fifteen nodes was not traced, since the bare handler's own was 2 s on those hosts.

## The rule as built

A node is **sick** if a majority finds it far worse than the median node, in `delay`, packet `loss`, `starvation`
of processor time or `stalls`. Its own work, such as an import, and its zone's distance do not count against it. It leads nothing until it has been well for a minute, or up to 16 after relapses. If its p99 is over
200 ms, its `/readyz` fails while another node's passes.

A leader whose link stays full for 3 s is sick too, unless another link was full at a similar rate in the last 2 minutes. The same load would then fill the next leader's link.
