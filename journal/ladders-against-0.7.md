# Ladders against 0.7.0

Searches for six ceilings would have taken hours, so `benchmarks/ladders.sh` offered fixed rates for one window each. cd65eb5f and 93f0f56e took turns three times under 93f0f56e's generator, on an EPYC machine of 32 cores. The hot torrent and HTTPS ran side by side, on half of the cores each. **All totals were exact.** The cores waited for the host 12, 12 and 1 s in the release's turns, and 2, 3 and 1 s in the others.

A dash is a p99 of refusals. For the hot torrent, rates and p99 are the torrent's own.

| a second | p99 in ms, 0.7.0 | 93f0f56e | µs, 0.7.0 | 93f0f56e |
| --- | --- | --- | --- | --- |
| Plain, 110,000 | 32, 35, 27 | 28, 29, 28 | 74, 78, 70 | 65, 68, 70 |
| Plain, 125,000 | 93, 67, 65 | 58, 58, 74 | 83, 83, 77 | 64, 71, 70 |
| Hot, 40,000 | 36, 55, 39 | 35, 44, 32 | 103, 111, 103 | 112, 102, 106 |
| Hot, 50,000 | 95, 56, 68 | 45, –, 73 | 99, 108, 95 | 104, 110, 99 |
| Hot, 60,000 | –, –, 168 | 93, 64, 50 | 105, 100, 95 | 104, 105, 95 |
| HTTPS on two nodes, 12,000 | 42, 43, 41 | 37, 40, 35 | 503, 503, 485 | 503, 516, 489 |
| HTTPS on two nodes, 14,000 | 57, 54, 52 | 61, 95, 52 | 456, 433, 445 | 472, 490, 458 |

The release refused 676 announces in its first run at 125,000, and 24,819, 16,979 and 5,237 of the torrent's at 60,000. **93f0f56e refused 8,124 of the torrent's once, at 50,000,** and none at 60,000 in that cluster. The cause was not traced.

| target | result | what stands in the way |
| --- | --- | --- |
| 65 µs at the ceiling | 65 to 70 at 110,000, from 70 to 78 | [Cache misses](cold-requests.md) and the kernel's work for a new connection |
| 6 times PostgreSQL | 4.2 | Neither build held 125,000. The generator was then 10 to 29 ms late at p99 for the new one, which counts as latency, so this ceiling is partly its own. |
| 60,000 on one torrent | 40,000 hold | [One core applies them](a-hot-torrents-one-core.md). |
| 14,000 over HTTPS | 12,000 hold, with a median of 14 to 16 ms, from 21 to 23 | [The library's CPU](sizing-for-https.md). At 14,000 the new build took 3 to 13% more CPU and its p99 was no better, and once worse. The short beat accounts for 2 to 3%. |

## Measured apart

- **PostgreSQL** ran on another such machine an hour earlier, in one cluster on 12 cores. Its p99 was 23, 18 and 18 ms at 22,000 a second, 28, 20 and 24 at 26,000, and 68, 58 and 369 at 30,000. It took 338 to 348 µs at 26,000.
- **Clients that echo no tracker id** had only three turns for lack of time, at 110,000 a second and with exact totals. 67359e81 had one, with a p99 of 28 ms at 82 µs. The release had 61 and 113 ms at 96 and 97 µs, but its cores waited 47 and 51 s for the host against 2, so that comparison shows nothing.
- **The storm of 60,000** ran once on 93f0f56e, on three nodes of 6 cores at 20,000 a second, with no window due. Its shard's leader was killed after 8 of 15 s. The torrent was silent for 470 ms, the longest announce took 606, and p99 was 30 ms apart from those 2 s. Nothing was refused, and totals were exact.
