# A beat as short as the machines allow, and fewer hand-offs

## Problem

On separate machines a third of the median latency was [the beat of 16 ms](where-the-time-goes.md), while disks were a tenth busy and processors half idle.
A forwarded announce also passed between goroutines about nineteen times, and each of those is a wait for a processor on a busy node.

A count of frames by their contents gave a third cause. At 4,000 announces and 240 reads a second a node sent 1,800 frames a second, and only about 450 were the beat's.
Reads made 1,100, since each asks for a barrier and a query, and each of those took a request, one or two heartbeats with their answers, and a reply.

## What was built

1. **Whoever brings an event runs the turn.** A link's reader, the log's writer and a shard's goroutine take the Host if nobody has it, as in flat combining, for two turns at most.
   The turn writes frames of up to 128 KiB straight to the socket, and leaves to the link's goroutine only what the kernel does not take. Links use raw system calls, which do not wake [Go's monitor](monitor-thread.md).
   That removes nine hand-offs. Callers of the API do not run turns, since `net/http` would swallow a panic of Raft's.
2. **The period is the share of 16 ms that the busiest near node uses of its cores,** and at least 2 ms, a majority's time to sync, and three round trips between near nodes.
   A short beat raises that share, so it corrects itself. Nodes tell each other in their heartbeat, in fields that the last release skips. There is no beat under 400 announces a second.
3. **A voter's read confirms itself** (level 6). A round of heartbeats shows that a majority had no later term after the read began. The asker can say that of its own replica, and of three voters it is a majority with the leader.
   A busy leader asks only one near voter about its own reads.

## Results

Three nodes of two cores ran on a shared Xeon virtual machine with one disk, with 100,000 peers and kept connections. Each cell is one run of 6 s: median and p99 in ms, and µs of CPU over all nodes. No total was wrong.

| each row adds to the last | 2,000/s | 8,000/s | 24,000/s |
| --- | --- | --- | --- |
| Before, with the lane | 8.2, 16, 1,257 | 16.0, 31, 344 | 35.4, 116, 190 |
| Turns on the event's goroutine | 7.2, 14, 1,052 | 13.8, 25, 302 | 18.4, 56, 166 |
| The period by need | 6.4, 13, 1,085 | 8.6, 19, 320 | 14.1, 52, 151 |

The first row's run at 24,000 had a generator that was 12 ms behind, so it overstates the gain. At 8,000 the period was about 8 ms, with 115 syncs a second for 62, and that cost 6% more CPU.

With the nodes 30 ms apart (`benchmarks/delay`), all three changes were timed together, twice in turn, on that machine. The floor is 60 ms for a forwarded announce. Stalls of the shared disk made p99 noise above 1,500/s, from 93 to 216 ms before and 154 to 202 after.

| | 1,500/s | 6,000/s | 14,000/s |
| --- | --- | --- | --- |
| Median, before | 66.6, 66.4 | 75.6, 74.8 | 77.0, 76.9 |
| Median, after | 67.7, 67.8 | 69.3, 69.3 | 71.8, 71.0 |
| µs, before | 1,635, 1,579 | 349, 319 | 176, 172 |
| µs, after | 1,270, 1,292 | 427, 415 | 203, 199 |
| Reads' p99, before and after | 97, 96 and 69, 73 | | |

So a node with idle processors now spends up to a quarter more CPU for 6 ms. At 1,500/s it waits a little longer than it did, since the beat begins at a lower rate.

## A slow disk beside a dead node

A hot torrent had fallen to 4,750 announces a second. We expected small batches, but the log's writer already takes all that has queued during a sync.
The front end's gate took waits of 430 ms for overload, and shrank to 1,024 announces for one torrent on each of two nodes, which gives just that rate.
So the Host now estimates how long a majority's disks take, and the gate allows for that. One slow disk of three does not count.

The stop of some seconds at its start was a handover. The slow node gave its shards to the other, which needed the same disk for each vote and each commit. A slow disk is now no reason to move while a majority needs it.

One node was dead, another's writes were made to take 280 ms more, and nine tenths of 14,000 announces a second went to one torrent. Each cell is one run of 8 s on the shared machine.

| | as the disk turns slow | afterwards |
| --- | --- | --- |
| Before | Waits of 3.6 s, and refusals | Over half of the hot torrent's announces are not acknowledged. |
| The gate allows for the disk | Waits of 2.9 s, and a sixth of the others' announces get no answer | All are acknowledged, with a median of 480 ms. |
| And no shard moves | All are acknowledged, within 780 ms. | All are, with a median of 570 ms. |

## Not built

At 36,000 a second a node then spent 11% of its CPU in turns, 3% in the log, 2% reading links, and 4.5% in Go's scheduler and monitor. Nearly all of that is paid for each frame and sync.
A beat of all three nodes makes 3,000 allocations, three fifths of them in the Raft library, and a further announce makes none. These were weighed against that profile, and not tried.

| design | could save | why not |
| --- | --- | --- |
| One entry for all of a node's shards | About 4% there, and less at the ceiling | The shards would need one log, so one leader and one membership. Frames and syncs are shared already. |
| Applying in the turn | One hand-off | A tick or a seal shares an entry with announces, and would stop every link. Four shards also apply side by side. |
| Applying on the node that was asked | One frame of four, and the replies' bytes | All twelve replicas on a node would have to apply at once, where eight now gather 20 ms of entries in the lane. |
| Followers that apply in larger batches | 1% | An earlier trial of 100 ms showed nothing, and a new leader would have more to catch up. |
| A steady pipeline, with one frame to each peer in a period | Nothing | For as many frames, an announce waits 3.5 periods where it waits 2. |
| Reads on the beat | 400 frames a second | A series of reads would take a period each, and finalization is such a series. |
| Replies' callbacks in the turn | One hand-off | Some take the directory's lock, which an import holds for milliseconds. |

## Wrong guesses

- **That fewer hand-offs would mean fewer frames.** There were a tenth more, since a turn that starts sooner gathers less. On cores that three nodes and the generator shared, CPU did not fall at all.
- **That a node should wait only for peers with announces in nearly every beat.** At low rates the others' came just after it had proposed, and cost a second entry and sync. It now waits for any peer that forwarded in the last three periods.
