# What replication costs, and what the slowest announces wait for

## The problem

Three nodes of 4 cores took 80,000 announces a second over kept connections, on a shared Xeon machine. After 150 s an announce cost 117 µs, of which 20 were the layer below the state machines. A bare skeleton takes 22 to 31 for everything.

| part | µs | paid for each |
| --- | --- | --- |
| Snapshots, half of it compressing and writing | 4.3 | 20 s |
| The lane's rests and clocks | 2.5 | slice |
| Links: system calls, TLS and copies | 3.3 | frame |
| Raft, entries and replies | 3.7 | entry |
| The log | 2.0 | sync |
| The inbox and batching | 0.8 | announce |
| Go's scheduler | 1.5 | hand-off |
| The collector and its scavenger, for all of the node's garbage | 2.0 | byte |

We had expected work for each announce. Between the front end's call and its reply an announce takes one lock, one lookup in a map, and a slot in two slices. It makes no allocation, timer, context, channel send or wake-up.
It is copied three times before its entry is proposed, and its reply three or four times. With its share of windows and findings it takes 720 bytes on all links together.
So all but 0.8 µs is paid by the second, and halves when the rate doubles.

## What the slowest waited for

We traced three nodes of 2 cores at 40,000 a second, with 15 s windows and their files in memory, after a minute of load. The generator shared its cores with a build and fell behind, so its latencies are not given.

- **Cores were not free.** They were 60 to 75% busy for 6 s of each window, and 90 to 98% for the 9 s in which it was finalized. The average hides that.
- **Announces waited for a processor.** The collector's assists took 3 ms in 15 s, and its stops under 1 ms. Marking took 0.15 to 0.18 s twice.
- **In waits of over 4 ms, the lane held a third of the processors,** and other announces' steps most of the rest: the port's turns of up to 12 ms, and leaders.
- **A sixth of the replicas' time in the lane was in slices over 2 ms.** A late job's slice grew by as much as it had waited, also behind other jobs. So long slices caused each other.

Longer slices cannot give the lane more of a full node, until announces are shed, since those are offered at a fixed rate and all take their time anyway. They only make announces wait.

## What changed

| change | gain | cost |
| --- | --- | --- |
| A late job makes up only for time that went to others than the lane, and first gains on other jobs | See below | |
| Slices of 0.8 ms, not 0.4 | Half of the rests, or about 1.2 µs by the profile | Each step of an announce on a full node waits about 0.1 ms more. |
| A rest for the collector ends when a read needs the place | The tail of members' reads lay in collections, where a small query took 80 ms. | |
| A busy shard's snapshots are 40 s apart, not 20, unless it has logged twice its state | Up to 2 µs by the profile, and half of the archive's flushes | At the peak a restart applies 20 s of the log on average, not 10, and the log takes twice the disk. |
| Received snapshots and history are expanded in the lane | Not timed | |

**The gain of these changes has not been shown.** The lane's first two and the snapshots' were timed together, in turn with the build before, on an EPYC machine. Nodes had 4 cores, a million peers, 8 s windows and their files in memory.
The host was contended, and took more from the earlier build's second and third runs, so these figures favour the change. A time limit cut off the check of totals in all six. Each cell is p99 in ms, and µs of CPU.

| | before | after |
| --- | --- | --- |
| Seconds that the machine's cores waited for the host | 161, 426, 385 | 154, 242, 153 |
| 100,000/s, with windows falling due | 34, 59, 64; 81, 83, 85 | 26, 29, 44; 72, 72, 80 |
| 120,000/s | over 1% lost, 243, 59; 79, 87, 86 | 178, 158, 111; 84, 86, 85 |

By the profile the layer should now take about 17 µs at 80,000 a second. The aim of 8 is missed.

## Not built

Each was weighed against the profile, and not tried.

| design | could save | why not |
| --- | --- | --- |
| One entry for all of a node's shards | Raft's steps and the hand-offs to shards: 2 µs at 80,000 a second, and 1 at twice that | The shards would need one log, so one leader and one membership. Frames and syncs are shared already. |
| Reads and the pipeline's commands on the beat | A node sent 1,530 frames and synced 173 times a second, where the beat needs about 650 and 80. That is 1.3% of 4 cores. | Finalization is a series of such calls, and each would take a period. |
| A beat of 12 ms at the ceiling, not 8 | 1.3% | It adds 4 to 5 ms to every percentile. |
| Lending replies to the front end, in place of a copy for each batch | 0.2%, and a twentieth of the garbage | Every caller would have to copy what it keeps. |
| Go's own timer for a rest's short sleep | 0.4% | When there is nothing to steal, the processor sleeps for a millisecond. |
| Letting member shards' followers fall seconds behind, into the quiet part of a window | Two thirds of the ledger's work would leave the busy part. | The status counts a replica that is a second behind as missing. |
