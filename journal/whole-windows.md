# A rate must hold through a whole window

This supersedes the ceilings of [ceilings-after-the-lane.md](ceilings-after-the-lane.md), and the rates of HTTPS in [what-https-waits-for.md](what-https-waits-for.md).

## Problem

A search accepted a rate that passed three runs of 10 s. With 60 s windows those could all lie between two finalizations, and the runs that set the published ceilings did. Nothing asked that verdicts keep up, and a rate was tried 2 s after an overload.

## Options

Only the last was built.

| rule | verdict |
| --- | --- |
| One p99 over a whole window | No. The calm part dilutes the finalization, which lasts minutes with the default periods. It is also laxer than the old rule. |
| Hold until the windows that were filled at that rate are final | No. That takes over three minutes for each rate with 60 s windows. A search descends, so its windows were mostly filled at higher rates. |
| Idle until no window waits, before each rate | No. It takes announces out of the next window. The search waits only for a backlog, or for a window that is half a window late. |
| **Every run of 10 s passes, through a window and to the end of its finalization** | Taken. One stall of the host fails a rate, so a contended host gives low ceilings. |

## The runs

All were on an EPYC machine of 32 cores, with 2 million peers unless another number is given. *Stolen* is the seconds for which its cores waited for the host during one search, summed over the cores. Under 10 is a quiet host.

### HTTPS

Nodes had 2 cores each, 15 s windows and a minute of warming up. The builds took turns. nginx and then the front-end nodes ran at the same time on 16 other cores, and did not use the disk.

| build | ceiling | µs | stolen | the descent, as thousands a second: p99 in ms | nginx beside it |
| --- | --- | --- | --- | --- | --- |
| 450a7c56 | 4,202 | 794 | 2 | 5.5: 53, 5.2: 60, 4.9: 93, 4.6: 69 | 7,702 |
| b3be1c58 | 4,455 | 810 | 196 | 8.0: 52, 7.6: 64, 7.1: 1,230, 6.6: 99, 6.1: 60, 5.6: 88, 5.0: 53 | 7,125 |
| 450a7c56 | none | | 165 | 5.5: 215, 4.2: 83, 2.0: 99, 1.0: 124, 0.3: 80. A time limit ended it, with no check of totals. | 7,702 |
| b3be1c58 | 5,562 | 646 | 276 | 8.0: 66, 7.6: 79, 7.1: 79, 6.6: 51, 6.1: 52 | 7,702 |
| 450a7c56 | 3,824 | 824 | 74 | 5.5: 74, 5.2: 59, 4.9: 136, 4.6: 56, 4.2: 71 | 8,194 |
| b3be1c58 | 7,600 | 542 | 59 | 8.0: 57 | 8,237 |

The other five had exact totals. We had expected the 9,000 of young clusters with 500,000 peers. But p99 stays near 50 ms over a wide range of rates while windows are finalized, with a third of the cores idle, so small stalls decide the ceiling.
AWS-LC was not at hand on that machine.

### Front-end nodes

Each had one core, before three nodes of 2 cores with 100,000 peers and their files in memory. The build was b3be1c58, and all totals were exact.

| front-end nodes | ceilings | stolen | the nodes' µs |
| --- | --- | --- | --- |
| 1 | 2,416, 1,933 | 2, 196 | 463, 725 |
| 2 | 4,180, 4,202 | 165, 276 | 367, 355 |
| 4 | 8,405, 9,037 | 74, 59 | 225, 188 |

With four, the generator's 6 cores were full at about 10,000.

### Cheaper windows, spread over more time

2651a0a9 and 641eff40 took turns at 135,000 plain announces a second for 180 s, with 60 s windows and an interval of 30 s. The later one has paced windows and cheaper verdicts, which were not timed apart here. The first 20 s are left out, and all totals were exact.

| | 2651a0a9 | 641eff40 |
| --- | --- | --- |
| Stolen | 200, 1, 2 | 2, 1, 1 |
| The worst p99 of a run, ms | over 1% refused, 136, 107 | 78, 66, 74 |
| Runs over 50 ms, of 16 | 12, 4, 7 | 3, 3, 2 |
| The worst p99 of reads, ms | 355, 197, 228 | 116, 137, 93 |
| The longest that a window waited, s | 12, 9, 11 | 26, 25, 25 |
| Resident memory, MiB | 3,013, 2,947, 2,943 | 2,836, 2,726, 2,945 |

So the worst tail fell by about 40%, and verdicts come 15 s later. CPU stayed at 69 to 73 µs. Neither build holds this rate, and the later one mostly misses as a window's work ends.
