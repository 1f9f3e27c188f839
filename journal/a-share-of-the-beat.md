# A share of the beat for background commands

This supersedes the pace of [pacing-by-load.md](pacing-by-load.md). The lane, its half for late jobs and the wait for collections stay.

## The problem

With 25 million peers and 50,000 announces a second on separate machines, 0 to 8% of announces took over 50 ms between windows, and 6 to 18% while they were scored. Four mechanisms spaced out the commands that windows make. They delayed verdicts by up to 35 s, and no run had shown a gain.

## What an announce waits for

**At full size, windows take little CPU, but they disturb the beat.** These are one node's counters, with all three alive and windows of 2 minutes.

| | between windows | during them |
| --- | --- | --- |
| An announce's mean time in the node, ms | 16 to 18 | 20 to 28 |
| Syncs of the log a second | 150 to 170 | 200 to 225 |
| Frames sent a second | 1,400 | 1,650 to 1,720 |
| The lane's time for scoring, following and member shards, cores | 0.26 | 0.38 to 0.46 |
| Garbage, MB a second | 50 to 60 | 80 to 90 |

A beat of 10 ms needs 100 syncs a second. Every seal, result and page of judging was proposed at once, and so was each delivery over 32 KiB or after a full one. Each had its own frames and its own sync, behind which the beat's waited.

[A build with probes](patches/probes-of-an-announce.patch) noted each command over 0.7 ms, each wait of a leader's job, each sync and each collection, beside the latencies of every 100 ms. It ran as two live nodes of 2 cores on a shared EPYC machine.

| suspect | measured | verdict |
| --- | --- | --- |
| A leader's seals and results | A part takes 1 ms, and 4 at p99 | Small |
| Ticks and sweeps | With 5 million peers, 1.3 ms for a tick that sweeps, and 8.5 at most. At full size they are 1.2% of a node's profile. | I left it alone, which was wrong: see below. |
| A scrape of the metrics | **2 to 8 ms on every leading shard** while windows are due, since the lag was found by walking them all | Mended. The first window now bounds the others' lag. |
| A snapshot's hold on a shard | 22 waits over 1 ms in a minute | Small |
| A leader's job, from being queued to running | 3 ms at the median of those over 2, **14 at their p99** and 24 at most | The largest part. In a trace, the processors were held by other leaders' jobs (a quarter), the port's turn (a quarter) and the lane (a sixth). |
| Collections | 14 to 22% over 30 ms during one, against 1 to 2% otherwise | The worst moments, for 3% of the time. Windows make them more frequent. |

## Five designs in one run

One cluster changed its design with each window of 20 s, at 38,000 announces a second from 700,000 peers, of which a tenth download. The files were in memory, and each sync slept for 1.5 ms. Totals were exact. Each cell lists the windows in order.

| design | over 30 ms, % | mean, ms | syncs a second | last verdict, s after due |
| --- | --- | --- | --- | --- |
| As it was | 4.1, 6.6, 7.0 | 15.5, 17.9, 18.2 | 111, 130, 143 | 18 |
| Without the deliveries' spacing and the wait for collections | 18.8, 3.9, 4.2, 4.9 | 22.2, 15.4, 16.1, 16.7 | 130, 129, 118, 118 | 18 |
| That, and without any pace | 8.5, 4.8, 3.7 | 19.3, 17.2, 15.6 | 131, 134, 121 | 9 to 10 |
| The pace, and commands ride the beat | 1.3, 4.5, 4.7 | 13.2, 15.6, 16.6 | 89, 80, 81 | 18 |
| No pace, and one command rides each beat | 3.8, 12.2, 2.4 | 16.1, 19.1, 15.0 | 83, 94, 111 | 9 to 13 |

The host's noise is larger than any difference in the tail. What the run does show is that riding the beat saves a third of the syncs, and that no pace halves the verdicts' delay without a visible cost.

## The design

- **All of a worker's commands ride the beat,** deliveries included, whatever their size. Only the fragments of a command over 256 KiB leave at once.
- **Seals, results and pages of judging are one class,** `cluster.Node.Background`. A node's callers take turns, 6 ms × busy ÷ idle apart on 4 cores: not at all without announces, 6 ms at half of the cores, and 54 ms from 90%. The busiest node counts, with its background work, so that work slows itself down. A fragment takes a turn too, which spreads a storm's result out.
- **Each command has a deadline,** on an even line through the time that its window may take. It waits for its turn no longer than that. The line is only a floor under the speed, where the old pace was also a ceiling. So the 35 s remain the bound on full cores, but light windows no longer use them.

`pace`'s rests and its ramp from 60 to 80%, `spacingAfter`, the courier's two callers and the sequencer's measure of round trips are gone. The 25 s now derive from the sequencer's 30.

Neither pages nor their order have changed, so no verdict depends on any of this.

| considered | why not |
| --- | --- |
| A share without deadlines until the end | Work that is twice the share rushes at the end, at seven times the rate. The line needs only the backlog's weight, which was read already. |
| A share by bytes | A page of judging has 10 bytes and takes 5 ms. Every such command is already cut to a few milliseconds, so they are counted. |
| A limit on commands in flight | Far nodes would finalize at a few pages a second. |
| Deliveries in the class | Members' reads wait for them. Since findings are only queued on delivery, the 120 µs that `spacingAfter` allowed for each were out of date, and it never saw those of a storm, which are shelved. |

## By itself

0a28f208 and f492f98f ran side by side on one EPYC machine, and changed cores in each of three rounds. Each had two live nodes of 4 cores, a million peers and windows of 20 s, at 90,000 announces a second. Totals were exact. The cores waited 151, 157 and 15 s for the host, and in the first round both clusters were overloaded.

| | before | after |
| --- | --- | --- |
| p99 of the last two runs of 20 s, ms | over 1% lost twice; 127, 110; 65, 29 | over 1% lost, 178; 83, 79; 27, 28 |
| Over 50 ms inside the node, % | 8.4, 0.86, 0.00 | 9.9, 0.27, 0.00 |
| Syncs a second on each node | 143, 177, 188 | 135, 150, 132 |
| CPU for an announce in the last run, µs | 77, 72, 51 | 74, 68, 50 |
| Longest sealing and scoring, s | 13.0, 10.1, 9.2 | 12.4, 6.6, 9.0 |
| Longest judging, s | 4.3, 6.6, 0.6 | 4.8, 3.7, 0.5 |

So the syncs and some CPU are saved, and the tail is no worse and probably better. **Verdicts come little sooner on busy nodes,** since heavy windows run along their deadlines.

By itself, finding the lag takes 2, 3 and 2 µs where it took 805, 910 and 596, with 50,000 windows due (`BenchmarkGaugesOfDueWindows`).

## At full size

The probes ran on separate machines with 25 million peers, 50,000 announces a second and one node dead. The builds differ in much else, and the first had a noisier host, so only the phases of one run can be compared. Each figure is the percentage that took over 50 ms inside the node.

| | 0a28f208, with the pace | 2731d640, with the share |
| --- | --- | --- |
| Between windows | 5.7 | 0.26 |
| While they are sealed and scored | 7.3 | 1.05 |
| Of that time, during collections | 0.3 to 14.8, like the rest | **10.4, against 0.2 to 0.4** |
| While they are judged | **19.2** | 0.12 |
| A leader's tick that sweeps, median and p99 in ms | 5.3, 23 | 3.0, 12 |

Sealing and scoring took all of their 25 s in both. Three changes followed, and **none has been timed by itself**:

- **The wait for collections is back,** as a rule of the class. I had deleted it, since the run of five designs showed nothing. But seven tenths of the slow announces during windows then fell in 1.8 s of collections. Deliveries do not wait.
- **Judging has all that is left of the 35 s,** and not 10 s at most. Every replica does all of it, so it is the heaviest step.
- **A tick sweeps an eighth as much,** from feature level 7, and up to seven more follow within the period while swarms are left. Together they leave the state that one whole tick does.

## Reads, and staff's lists

In the storms above, a member shard was held by pages of judging, for up to 190 ms when they were late and whole, and by the reads of a storm's priors, for up to 80. Both are stretched by the lane's rests, and a member's read queues behind them. No long query was among the waits. A kind of request that passes queued commands would mend that, and staff's lists with it. It was not built.

Nor was a partial decoding of swarms' states for a release's preview. It needs the periods, the history and the last sections, which is nearly all of a state.

## Imports and releases

Their commands are in the class too, without a deadline. They had `yield.Spacer`, which sees only the node that serves the request. So a release also rested for as long as each step had taken, even on an idle cluster, and an import staggered its commands by 4 ms. All three are gone from there.

Two live nodes of 2 cores took 25,000 announces a second beside `bench --disturb import`, with the builds in turn and exact totals. Announces had a p99 of 82, 159 and 134 ms before, and 143, 78 and 108 now, against 21 to 26 without an import. **That is no gain and no loss,** with one mechanism in place of three.

`yield.Spacer` remains for what proposes nothing: a release's preview, and the streams of backups and transfers.
