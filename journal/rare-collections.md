# Collections, after the lane

## Problem

With background work in [its lane](background-lane.md), the slowest moments in the traces were collections. On two busy cores of a Xeon, marking took 0.4 to 0.65 s. Its worker held a processor for up to 20 ms at a time, and sweeping took 0.2 s more.
A node collected every 3 to 6 s, so that was far more than the slowest 1% of announces. Smaller swarms without pointers later brought marking to 0.1 s at 2 million mostly idle peers.

## Options

| option | verdict |
| --- | --- |
| **A busy node with room collects more rarely** | Chosen, see below. It gathers up to twice its live heap, and 1 GiB at most. From 3 GiB live that is no more than before, so the largest sites hold what they held. A node that uses under 40% of its cores is unchanged too. |
| **The lane nearly stops during a collection** | Kept from the prototype, where p99 was 79, 46 and 43 ms against 70, 83 and 55. It was not timed again. Reads and late jobs do not stop. |
| **Set the memory limit only when it changes** | Chosen. Each call stops the world, and there were four a second. It was not timed. |
| Profile-guided optimization | No gain, see below. It compiles every package once more: ten minutes of CPU on the Xeon. |
| Keeping idle workers from marking | Not built. In the traces they held a processor for 5 ms at most, and they shorten the collection. |
| More processors than cores | Not tried again; see [background-work.md](background-work.md). |
| Keeping collections away from finalization | Not built. Finalization fills half of a short window, and the lane already stands back. |

## Figures

The builds ran side by side on a quiet EPYC machine, changed cores in each of six rounds, and kept their data in memory. Three nodes of 2 cores took 48,000 announces a second over kept connections, with a million peers and 8 s windows, for 18 s.
The script's time limit cut the check of totals short in 6 of the 18 runs, and no total was wrong in the others. The profile for the last column was from a build about 20 minutes older, under another mix.

| | as often as before | **more rarely** | that, with the profile |
| --- | --- | --- | --- |
| p99, ms | 48, 42, 46, 43, 40, 39 | 44, 42, 41, 44, 38, 35 | 58, 44, 49, 51, 40, 36 |
| CPU for an announce, µs | 95, 97, 94, 100, 90, 86 | 93, 95, 91, 99, 85, 82 | 95, 94, 97, 98, 86, 85 |
| Reads' p99, ms | 121, 118, 98, 123, 93, 69 | 95, 84, 71, 91, 64, 73 | 122, 91, 123, 116, 56, 57 |
| Resident, MiB | 1,000 to 1,070 | 1,210 to 1,310 | 1,230 to 1,320 |

So it gains 3% of the CPU, about 2 ms of the tail and a quarter of the reads' tail, for 250 MiB. That is little, and less than the traces on the slower machine promised.
An earlier trial, at 30,000 a second with 600,000 peers, showed nothing: 67, 43, 41, 41, 41 and 39 ms against 65, 44, 44, 42, 41 and 39, for 350 MiB.

Nodes must go on collecting together, since an announce needs two of them. So a node passes over a beat only for one whose number is a multiple of a higher power of two.
