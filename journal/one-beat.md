# One beat for the whole cluster

**Superseded in part** by [a beat as short as the machines allow](beat-by-need.md), which sets the period and confirms reads anew.

## Problem

At 2,000 announces a second on each of three nodes, a node synced its log 390 to 700 times a second and proposed over 1,000 entries, of two announces each.
In a profile the Raft loop took 18% of the CPU, the log 13%, the links 8%, Go's monitor thread 8% and its scheduler 6%. The pacer's wait was only 1 ms at that rate,
and each node had its own phase. The floor for a period of 16 ms is 62 syncs a second, and 250 entries for four shards.

## Options

| option | an announce waits | syncs in a period | verdict |
| --- | --- | --- | --- |
| A longer wait in the pacer | up to three periods | one for each node | An earlier trial of 8 ms showed no gain at 50,000 a second. |
| Beats at multiples of the wall clock | one period | one | Rejected on paper. It is perfect on one machine, and fails where clocks differ by a few milliseconds. |
| **A peer's announces begin the beat, and each step waits briefly for near peers** | one period | one | Built. It needs no new message, so it runs beside the last release. |

Witnesses' reports, ticks and small deliveries then made most of the syncs, so they wait for the beat too. Other commands do not, nor do deliveries with a backlog.
Reads make most of the remaining frames. A voter that asks for a read now confirms it alone, which saves two of its six frames.

## Results

Three nodes with `GOMAXPROCS=2` took 6,000 plain announces a second from 60,000 peers, for 15 s a run. Counts are for one node in a second. No total was wrong.
The cores were shared with compilers and simulations, which makes the old code batch more than it does when quiet. Latencies were noise, and the CPU times are rough.

| each row adds to the last | syncs | entries | frames | allocations | CPU an announce, µs |
| --- | --- | --- | --- | --- | --- |
| Before | 211, 239 | 827, 894 | 1,245, 1,370 | 244,000, 262,000 | 274, 310 |
| The beat | 160 | 332 | 1,432 | 151,000 | 245 |
| Routine commands wait for it | 77 | 293 | 1,220 | 140,000 | 250 |
| The asker confirms a read, and replies do not wait for the pacer | 69, 89 | 274, 337 | 1,213, 1,049 | 135,000, 144,000 | 231, 221 |

A follower no longer wakes the loop for entries that it has applied. That was not measured by itself.

The price is a mean wait of 8 ms for the beat. A client that sends one announce after another is slowed by as much, but only on a busy node.

## Wrong guesses

- **That frames would fall as syncs did.** A beat has four to each peer: announces, entries, acknowledgements and replies. That is 500 a second. An idle node sends 200, and 240 reads a second make the rest.
- **That announces made all the syncs.** With only them on the beat, over half were left.

## Not built

- Heartbeats and probes on the beat. Probes measure round trips, so they cannot wait 16 ms.
- Peer lists off the apply loop. In a profile of one hot torrent, the neighbours' draws and the coding of records each cost more, and every replica has to do those.
