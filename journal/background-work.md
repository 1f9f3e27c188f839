# Background work that announces do not feel

[One lane](background-lane.md) has replaced the jobs that rest.

## Problem

With 15 s windows three nodes of 4 cores sustained 40,000 announces a second, and without a boundary 100,000. We had
[put that down](tail-latency.md) to a lack of cores. But a node whose p99 was 47 to 80 ms turned out to use under half of its two.

An execution trace of 15 s showed where the time went. Every long wait fell where two of these held both processors at once, each for
Go's 10 ms and then again:

| who | longest hold | slices over 3 ms, in all |
| --- | --- | --- |
| Seals, snapshots and the ledger | 20 ms | 707 ms |
| The collector's marking | 15 ms | 541 ms |
| Scoring | 20 ms | 184 ms |
| `debug.FreeOSMemory`, which cannot be preempted | 111 ms (174 in a later trace) | 183 ms |

Finalization also did a boundary's work in 2.5 to 4 s, though it has 10.

Figures marked *small* are p99 over 28 s at 30,000 a second on three nodes of 2 cores, with 15 s windows, after a minute's warm-up. The variants of a row ran in
turn on one cluster, on a machine at a load average of 20 to 50, so only a factor of two means much. *Quiet* ones are from an otherwise idle EPYC
(family 25) with nodes of 4 cores, in runs of 13 s.

## Giving announces priority

| option | result | verdict |
| --- | --- | --- |
| More Go processors than cores, so that the kernel schedules | Small: 145 and 225 ms with 2 processors; 167 and 182 with 3; 200 and 102 with 4; 132 and 90 with 7, for a tenth more CPU | Rejected. The collector takes every idle processor, and the kernel shares fairly too. |
| Background goroutines on threads of low priority | not built for all | The collector's workers cannot be moved. It paid only for [a storm's window](storm.md). |
| One heavy job at a time on a node | not built | Seals and the ledger are applied when the log says, whatever else runs. |
| `runtime.Gosched` between slices | not built | A processor takes from the global queue before it polls the network, so it would pick the same job up again. |
| **Work in slices of 0.4 ms, and sleep 1 ms whenever a goroutine is waiting** (`internal/yield`) | Small, with even pacing: 66 and 73 ms, against 97 and 57 without. On the final code, in three runs of 45 s side by side: 62, 46 and 58 ms, against 80, 154 and 92 | Kept for scoring, compression and Pebble's compactions. |

Go 1.26 reports the number of waiting goroutines, which makes the last row possible: on an idle node a job never sleeps.

## Pacing finalization

| option | result | verdict |
| --- | --- | --- |
| Take turns, and rest as long as each call took (`d12384b`) | Small: 145 and 225 ms; done after 3.4 to 3.9 s | Replaced |
| Set the rests by how long the last boundary took | not built | After a quiet window a busy one would start slowly and end late. |
| Spread by the count of windows | not built | The hottest torrents come first and cost hundreds of times the median. |
| **Weigh the backlog once, and keep the share of work done equal to the share of 7.5 s passed** (`ed47ebe`) | Small: 57 to 97 ms; done after 5.9 to 6.9 s | Chosen. It needs no turns, and a backlog that is already late gets no rest. |
| Spread the due times by info hash | not built | It would meet the 10 s only by moving the moment from which they count. |

Pages went from 512 windows to 256, so that a shard's own apply loop is held half as long.

That alone gave a quiet p99 of 39 to 99 ms at 80,000 a second, and 97 to 140 at 100,000, where nodes used three quarters of their cores. The
rest came from doing less: [fewer and smaller keys in Pebble](disk-a-day.md), [snapshots in pieces](snapshot-stalls.md),
[fewer frames](scaling-out.md), and the garbage below. CPU per announce at 100,000 a second fell from about 90 µs to about 70, with beats of up to 8 ms.

## The collector

After that, the slow moments in the traces were collections: 130 to 190 ms of marking for 1.1 million objects, most of them the arrays of 150,000 swarms.

| option | result | verdict |
| --- | --- | --- |
| **Never call `FreeOSMemory`** | The holds of 100 ms are gone. The runtime gives memory back by itself, more slowly. | Chosen. Calling it only when calm still fired between two boundaries. |
| **At most one collection in 3 s, not in 1** | 5 in 15 s instead of 7; up to 130 MiB more at 35,000 a second | Chosen |
| **The codec changes a length and never a pointer** | Write barriers had taken a third of a core during a collection | Chosen |
| **Queue findings by pointer, and decode accounts in place** | These made a fifth of all garbage | Chosen |
| Collect on all nodes at once, and rest finalization meanwhile (`5e451ca`) | Small: 25, 46 and 57 ms, against 47, 53 and 58 | The shared beat stays, since it is no more code than a timer. The rest is gone. |
| Huge pages, by `MADV_COLLAPSE` where the kernel wants to be asked (`b9522ac`) | Applying announces took 1.3 and 1.6 s of a busy machine's profile, not 2.4 | Rejected, see below |
| Swarms' arrays in shared slabs | not built | It would cut marking most. It needs its own free lists, under snapshots that share those arrays. |

The last two that were built were then timed together on the quiet machine, at 100,000 a second, alternately. Each cell is the p99 of four
runs with windows finalizing, and their CPU per announce.

| round | without | with |
| --- | --- | --- |
| 1 | 34, 41, 52, 34 ms; 65 to 70 µs | 47, 30, 41, 36 ms; 65 to 70 µs |
| 2 | 52, 43, 51, 33 ms; 71 to 76 µs | 45, 50, 41, 50 ms; 65 to 71 µs |
| 3 | 47, 41, 106, 70 ms; 74 to 80 µs | 53, 85, 72, 49 ms; 75 to 81 µs |

That is 2% of the CPU and nothing of the tail, for a system call that can stall a machine which is short of memory.

## What is left

The table above was taken while beats could last 8 ms. They [went back to 4](scaling-out.md) on the evidence of runs in which no window fell due. The final
code then used 79 to 92 µs at 100,000 a second, with a p99 of 51 to 88 ms. Those were other hosts and longer runs, so it proves nothing, but the
longer beat may be the better one near the highest rate. The two were not timed alternately with windows finalizing. Later, three turns each at 185,000 a second on a busy machine gave 43 to 51 ms with 6 ms beats and batched followers, against 39 to 68 ms, for 2 ms more
of the median. [Making followers wait](spare-processors.md) gave more, without that price.

## Wrong guesses

- **Lack of cores.** Up to about 70,000 a second it was the order in which they were handed out.
- **That the collector was a small part.** It was, while worse things hid it. It is now most of what is left.
- **Huge pages.** The profile promised a tenth. It had been taken beside other work, which had emptied the caches for us.
- **That a run of 30 s measured finalization.** With a 30 s interval the first window is due after about a minute, and the books keep growing for
  several more. The first runs of a series were twice as good as the last. `bench --warm-up` now covers that.
