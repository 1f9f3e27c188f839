# The ceilings after the lane, the short path and the new swarms

All runs were on one EPYC machine of 32 cores, with 2 million peers and 15 s windows. Release 450a7c56 and a later build took turns three times under one generator. The ceilings of 8d97ddd2 were 103,800, 78,200 and 103,800 a second, at 99, 122 and 91 µs, and the release's were 33,400, 24,500 and 27,500. [Performance](../docs/performance.md) has the present ones.

## Before the work

At 50,000 plain announces a second, the release took 125, 117 and 121 µs, and d898c256, which has feature level 6 and no speed work, took 131, 118 and 121. Their p99 was 95, 27 and 28 ms, and 117, 26 and 30. So level 6 showed no cost.

A bare handler on the release's port, with 12 cores, took 39 and 40 µs at 100,000 and 150,000 new connections a second. It or the generator was full at about 173,000. That is the limit of this measurement, and 39 of the target's 65 µs.

## A search is harsher than a short run

| 8d97ddd2 | the first minute, at 80,000/s | after two to four minutes, at 78,000 to 104,000/s |
| --- | --- | --- |
| CPU for an announce, µs | 74 to 95 | 91 to 132 |
| Slices over 2 ms in 10 s | 6 to 81 | 436 to 2,938 |
| p99 of reads, ms | 10 to 25 | 42 to 224 |
| Resident memory, GiB | 1.3 to 1.8 | 2.2 to 2.5 |

The release ages too. It passed 60,000/s in its first minute in every search, and later failed at 29,000 to 38,000. Each search also passes through an overload, and its windows fall due while the lower rates are tried. Age and that backlog were not told apart.
So the next profile should be taken after three minutes of load. We had expected the release's ceiling to be the 45,000 to 70,000 of shorter searches.

## One torrent of 200,000 peers

The torrent took nine tenths of the announces, over kept connections, on nodes of 4 cores. Each cell is the p99 in ms of its announces in three runs of 10 s. A dash means that over 1% were refused. No total was wrong.

| a second, on that torrent | 450a7c56 | 57501e1f |
| --- | --- | --- |
| 20,000 | 160, 34, 32 | 18, 18, 19 |
| 30,000 | –, 38, 39 | 21, 23, 24 |
| 40,500 | –, 220, – | 96, 25, 32 |
| 60,000 | –, –, – | –, –, – |

The host was contended in the release's first run.

## HTTPS

Nodes had 2 cores each, and every announce made a full handshake. These ran beside the hot torrent, on other cores and the same disk. A time limit cut off the check of totals in all six runs.

| p99, ms | 450a7c56 | 57501e1f | nginx, a fixed string |
| --- | --- | --- | --- |
| 8,000/s | 375, 165, 71 | 122, 95, 58 | 33, 18, 25 |
| 9,000/s | 735, 163, 137 | 113, 186, 74 | 74, 270, 288 |
| 11,000/s | –, 488, 480 | 409, 339, 92 | 1,003, 1,041, 1,096 |
| 13,500/s | not reached, 703, 655 | 4,317, –, – | |
| µs at 8,000/s | 622, 583, 530 | 618, 559, 554 | 643, 656, 662 |
| µs at 13,500/s | not reached, 422, 408 | 442, 480, 464 | |

Neither build passed 8,000 a second, so HTTPS has gained nothing that these runs show. **Past its ceiling the later build is worse:** it refuses at 13,500/s, where the release still acknowledged everything on a quiet host. The cause was not traced.

## Beside PostgreSQL

With 60 s windows, 3a231ac0 sustained 95,506 a second in one search, with exact totals. Two others were cut off after 400 s, and their output was lost in a pipe's buffer, so they may have been descending to lower rates.
PostgreSQL with a synchronous standby sustained 4,346, 25,953 and 25,953 between them. The first of those had a p99 of 48 to 135 ms at most rates, for no known cause.

c4ea38af sustained 107,160, 124,573 and 130,366 at 74, 71 and 65 µs, and the host was contended in the first two. PostgreSQL sustained 26,125 twice, and its first search was cut off at 13,767 on the contended host.
**The search flatters long windows.** Its three runs of 10 s can lie between two windows, and none of the runs that set those rates showed a window waiting. The three that did show one missed 50 ms, at 114,000, 133,950 and 142,500. A rate should have to hold for a whole window.

## After the archive's buffers and the accounts in place

f494052c sustained 76,481, 114,192 and 114,192, and the first of those searches had a contended host. In the other two, cost no longer grew much with age: 65 to 78 µs in the first minute, and 74 to 90 in the third. At 137,500 a second nothing was refused, and p99 was 71 to 138 ms.
So the ceiling is again set by the tail while windows are due, with about 2 of the 12 cores idle. Six times PostgreSQL would take all 12 at 77 µs.
