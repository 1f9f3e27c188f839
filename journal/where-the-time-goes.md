# Where the time of an announce goes

## The question for separate machines

Every profile so far had three nodes and the generator on one machine and one disk. With a machine and a disk for each node, which stage of an announce makes the p99, how busy are the machines when it passes 50 ms, and how far is that from a bare handler on the same machines? Three nodes and three generators of 4 cores each can answer that.

## Method

The build is 450a7c56 with [timers](patches/stage-timers.patch) around each stage. Six virtual machines (EPYC, 4 cores and 16 GiB) were joined by a tunnel in user space, with a round trip of about 2 ms. Each of three generators sent to one node over kept connections, because a bare handler already missed 50 ms at 40,000 new connections a second there.
Each rate ran for 60 s. These are single runs on shared hosts, and no total was wrong in any.

There were two sizes. One has 2 million peers and 60 s windows, so it includes finalization. The other has 25 million peers on 5 million torrents and the default 30 minutes, so no window came due in it.

## The table

Times are in ms, as the median, the 90th and the 99th percentile over all announces. The stages' percentiles do not add up.

| | 2 million peers, 20,000/s | its four worst seconds | 25 million peers, 14,000/s | 25 million, 36,000/s | limit |
| --- | --- | --- | --- | --- | --- |
| **At the client: median, p99** | **22 to 24, 61 to 115** | | **22 to 24, 55 to 57** | **30, 136** | **about 8, 20** |
| Waiting for the beat, on the node that was asked | 7.2, 14, 16 | 6.1, 14, 20 | 7.8, 14, 16 | 7.8, 14, 16 | 0.5 |
| From there to the leader's answer | 8.6, 17, 63 | 22, 89, 178 | 7.8, 13, 29 | 12, 24, 53 | 3.5 |
| … waiting to be proposed | 0.4, 3.0, 5.1 | 1.2, 4.7, 13 | 0.6, 2.8, 4.7 | 0.3, 3.9, 6.6 | 0 |
| … proposed until committed | 4.3, 8.6, 29 | 10, 44, 81 | 3.9, 7.2, 14 | 6.1, 11, 24 | 2.2 |
| … (one write and sync of the log) | 1.1, 2.8, 9.3 | 1.1, 4.3, 12 | 1.1, 2.8, 8.6 | 1.0, 3.0, 9.3 | 0.15 |
| … waiting for the shard's goroutine | 0.3, 1.1, 5.6 | 1.0, 10, 34 | 0.2, 0.7, 1.8 | 0.6, 2.0, 7.2 | 0 |
| … applying its whole entry | 0.4, 0.8, 3.0 | 0.4, 1.8, 10 | 0.3, 0.6, 1.7 | 0.5, 1.1, 3.9 | |
| … back to the replication loop | 0.0, 0.3, 2.5 | 0.2, 4.7, 24 | 0.0, 0.1, 0.7 | 0.0, 0.7, 3.9 | 0 |
| **Of a machine's 4 cores:** the node's own code | 0.95 | 1.55 | 0.85 | 1.17 | |
| Its system calls, which are mostly sending and receiving | 0.34 | 0.71 | 0.30 | 0.38 | |
| The tunnel and interrupts | 0.54 | 0.58 | 0.48 | 0.50 | |
| Waiting for the disk | 0.03 | 0.04 | 0.03 | 0.04 | |
| Taken by the host | 0.26 | 0.14 | 0.25 | 0.27 | |
| Idle | 1.82 | 0.92 | 2.02 | 1.58 | |
| The node's threads that were runnable but not running | 0.87 | 1.44 | 0.65 | 1.11 | 0 |
| The disk: MiB/s, and the share of time busy | 16, 9% | 29, 11% | 16, 7% | 38, 12% | |
| **CPU for an announce over all nodes, µs** | **193** | | **246** | **129** | **22 to 31** |
| Resident memory, MiB | 1,950 | | 7,190 | 7,030 | 1,530 at 25 million |

**The limit** of latency is a bare handler's on the same machines, which had a median of 4 ms and a p99 of 12 to 17 ms at 20,000/s. To that come one round trip to a follower with its sync, another to the leader for two announces in three, and half a millisecond for batching. An idle disk synced 16 KiB in 0.15 ms.
The limit of CPU is that of a bare Go program with etcd raft, a synced log and a flat table, measured earlier on one machine. That of memory is 64 bytes a peer. So the median is three times its limit, p99 three to six times, and CPU five to ten times.

## Why the last were last

- **The typical announce waits, and for coordination.** A third of its time is the beat of 16 ms, which is there to save syncs and frames. These disks were busy for a tenth of the time, and the machines were nearly half idle. The beat also puts 16 ms into every p99 before anything has gone wrong.
- **The slowest 1% meet finalization.** With 60 s windows, all nodes have a burst of CPU, traffic and writes 16 to 24 s into each minute, which we take for the judging of the windows. Of three minutes' announces that took over 50 ms after the beat, 78% fell into two of those bursts. In the first the host also took 0.6 to 0.8 of a core, and the second made none slow. The third was the largest, with a quiet host, and is the table's second column. A node's CPU rose by three quarters in it, while its disk was hardly busier. Every step that needs a thread grew about three to ten times, including the step back to the loop, which does no work. Between the bursts, p99 after the beat was 22 ms.
- **Or they meet the host.** At 25 million peers, 25,000/s had a p99 of 249 and 279 ms, which is worse than 36,000/s a minute later. The hosts took 0.56 to 0.77 of a core from each machine meanwhile. No machine was slower than the others for long.
- **Collections were not shown to be the cause.** At 2 million peers, 87% of the slow announces fell within a second or two of one, but so did 73% of all seconds.

At 25 million peers and 14,000/s, the busiest node spent 29% of its CPU on the census of shared passkeys, nearly all in `sharing.(*Census).Add`, and 13% on snapshots. Applying commands took 14%.

## Past the limit

At 50,000/s with 2 million peers, the host took 1.15 cores from one node. The others began to refuse, and that node's generator lost 42% of its announces. A minute later half of all were not acknowledged, and from 70,000/s on only about 10,000 a second were.
The nodes were then 40 to 50% idle. The generators open a connection for each announce that finds none free, so the load turns into new connections, which the tunnel carries far worse. A process could hold 20,000 files there. The run does not show how much of that collapse is the product's, and the bare handler's run at that rate was cut short by the script.

## What follows

The machines mostly waited, so coordination comes first: a beat that is as short as the disk and the links allow, and background work that holds no processor for long. Less CPU for each announce raises the ceiling only after those.

The first guess was that separate disks would remove the tail. They did remove the disk from it, and the tail stayed.
