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

### Beside PostgreSQL

Windows and the interval lasted 60 s. 325c5d1e has the code of 1b2134d3, and all its totals were exact. Rows are in the order of the searches.

| server | ceiling | µs | stolen | rates that failed, as thousands a second: p99 in ms |
| --- | --- | --- | --- | --- |
| PostgreSQL | none | | 8 | 24.5: 121, 17.0: 109, 10.4: 95, 9.0: 51, 7.6: 67, 6.4: 55, 5.3: 51. A time limit ended it at 4.4. |
| 325c5d1e | 129,396 | 70 | 7 | 144.9: 152, 137.7: 131 |
| PostgreSQL | 22,528 | 372 | 2 | 30.8: 452, 28.9: 72, 26.9: 152, 24.8: 67 |
| 325c5d1e | 115,859 | 77 | 3 | 158.3: 101, 148.8: 81, 138.4: 53, 127.3: 129 |
| PostgreSQL | 26,909 | 343 | 1 | 30.8: refusals, 28.9: 382 |
| 325c5d1e | 110,711 | 76 | 3 | 144.9: 77, 137.7: 97, 129.4: 63, 120.3: 52 |

PostgreSQL's first search on a fresh machine has now been slow three times, once on a contended host, and the cause is not known. The first 10 s of our own first warm-up had over 1% unacknowledged.
Every hold of ours from 138,400 down failed in a run that had a window waiting, and the runs between windows took 28 to 43 ms. So the old rule would have given up to 138,000. Six times PostgreSQL is 161,000, which takes all 12 cores at 74 µs.

### The final code against the release

Windows lasted 15 s. All six had exact totals, and nobody was convicted.

| build | ceiling | µs | stolen | rates that failed, as thousands a second: p99 in ms |
| --- | --- | --- | --- | --- |
| 450a7c56 | 38,238 | 155 | 6 | 35.0: 183 once, 40.2: 131 |
| 1b2134d3 | 120,175 | 83 | 6 | 126.5: over 1% unacknowledged, then 110 |
| 450a7c56 | 25,779 | 224 | 3 | 46.3: 178, 44.0: 95, 41.3: 125, 38.4: 149, 35.4: 51, 32.2: 90, 29.0: 81 |
| 1b2134d3 | 120,175 | 82 | 23 | 126.5: 141, then 76 |
| 450a7c56 | 25,779 | 228 | 3 | 46.3: 140, 44.0: 52, 41.3: 123, 38.4: 53, 35.4: 79, 32.2: 72, 29.0: 51 |
| 1b2134d3 | 111,150 | 89 | 3 | 145.5: 74, 138.2: 57, 129.9: 106, 120.8: 55 |

Single runs still miss below the ceiling. Of the 12 runs of 1b2134d3's warm-ups at 110,000 that came after the first 20 s, one had a p99 of 70 ms and one of 50.
2651a0a9 was not searched under this rule. f494052c, shortly before it, had 114,192 twice under the old one, so the ceiling with 15 s windows shows no gain beyond the search's step.

### Idle seeders

1b2134d3 had 15 s windows, and all totals were exact.

| ceiling | µs | stolen | rates that failed, as thousands a second: p99 in ms |
| --- | --- | --- | --- |
| 141,719 | 67 | 3 | 158.7: 58, 150.8: 54 |
| 150,765 | 64 | 2 | 158.7: 59, then 61 |
| 151,569 | 63 | 2 | 182.5: 61, 173.4: 53, 163.0: 62 |

The generator sent 7 to 11 ms late at p99 at these ceilings, which counts in the latency. So they are partly its own.

### One torrent of 200,000 peers

1b2134d3 had 15 s windows and 100,000 other peers, and the generator had 4 cores. Rates are those of all announces, of which the torrent took nine tenths, and p99 is the torrent's. A dash means that over 1% went unacknowledged.

| ceiling with `proxied` | µs | stolen | rates that failed, as thousands a second: p99 in ms |
| --- | --- | --- | --- |
| none | | 129 | 66.7: –, 63.4: 194, 59.6: –, 51.0: 136, 41.7: 272, 32.7: 50. A time limit ended it at 28.4, with no check of totals. |
| 41,738 | 115 | 1 | 66.7: – and 98, 63.4: 113, 59.6: 112, 55.4: 131, 51.0: 111, 46.4: 66 |
| 46,376 | 110 | 1 | 66.7: 107 and 118, 63.4: –, 59.6: 162, 55.4: 68, 51.0: 57 |

Before windows fell due, 66,700 took 24 to 37 ms on the quiet host, apart from one first run of 70. So finalization sets this ceiling too. A search's last line gives the run that was worst for the other announces, which need not be the torrent's worst.

Beside the last two, a second cluster on the other 16 cores took `keep-alive`, with its files in memory. There each peer's address changes at every announce. Once windows were due, 44,500 took –, 120 and 68 ms, and then 85, 75 and –. All six runs at 66,700 had a dash. Totals were exact.

### The round's baseline

b99be0bf ran once under the present generator, beside the first search above and so on a contended host. It had 2 million peers, 15 s windows and its files in memory, which flatters it. Its totals were exact.
Two runs at each rate had a p99 of 18 and 19 ms at 20,000 a second, 25 and 27 at 30,000, and 146 and 66 at 40,000. There the generator's 4 cores were 129 and 48 ms behind, so this shows at least 30,000 and no ceiling.
