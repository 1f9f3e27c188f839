# The baseline

Commit **`b99be0b`** is the first that served announces end to end and had `lanternhold bench`. Later versions are measured against it.

## Its figures

`benchmarks/run.sh cluster --rate 20000,20000,60000,60000 --duration 30s --workers 4`: 3 nodes of 4 pinned cores, 2 million peers,
a 30 s window and a 60 s interval, on a shared 32-core EPYC (family 26) virtual machine. All 400,000 totals were exact.

| announces a second | p50, ms | p99, ms | CPU per announce, µs | resident, MiB |
| --- | --- | --- | --- | --- |
| 20,000 | 5.2, 5.1 | 13, 15 | 134, 142 | 1,484, 1,626 |
| 60,000 | 14, 12 | 266, 182 | 72, 69 | 1,852, 1,966 |

We first read the tail at 60,000 as the tracker's. Its own histogram had 99.9% under 50 ms: four sending threads were too few.
The generator now reports how far behind its schedule it was.

## Against commit `963447e`

Alternately, three times each, on a 32-core EPYC (model 1) virtual machine that ran nothing else:

    UP_FLAGS="--window 15s --interval 30s" benchmarks/run.sh cluster --rate 50000,50000 --duration 30s

| | `b99be0b` | `963447e` |
| --- | --- | --- |
| p99 in the first 30 s, before claims fall due, ms | 117, 71, 69 | 74, 56, 16 |
| p99 in the second, with windows finalizing, ms | 143, 127, 83 | 146, 101, 91 |
| Slowest announce then, ms | 447, 446, 483 | 278, 281, 312 |
| CPU per announce then, µs | 129, 127, 128 | 134, 133, 109 |
| Resident then, MiB | 1,778, 1,768, 1,786 | 1,228, 1,244, 1,351 |
| Longest wait of a due window, s | 2.1, 2.3, 1.3 | 6.3, 6.1, 4.0 |

Memory fell by 30% and the slowest announce by over a third, and windows wait longer. **No gain in p99 or CPU is shown**: the ranges
overlap. The machine's own host was overloaded in five of the six runs (its cores waited 470 to 810 s in all), and the one calm run,
the last, fell to the newer commit. In the other two the newer commit took about 4% more CPU. It also runs the finished scorer.

## Against commit `aeaafb1`

The same way and on the same kind of machine, whose host was calm this time. The figures are the last two of four runs, when the books have grown.

    UP_FLAGS="--window 15s --interval 30s" benchmarks/run.sh cluster --rate 50000,50000,50000,50000 --duration 28s

| in rounds 1; 2; 3 | `b99be0b` | `aeaafb1` |
| --- | --- | --- |
| p99, ms | 45, 30; 35, 39; 42, 31 | 18, 18; 17, 18; 19, 20 |
| p50, ms | 8.1 to 8.3 | 9.4 to 9.6 |
| Slowest announce, ms | 172 to 290 | 39 to 116 |
| p99 of member reads, ms | 29 to 52 | 9 to 14 |
| CPU per announce, µs | 104 to 114 | 96 to 105 |
| Resident, MiB | 1,809 to 1,913 | 1,397 to 1,504 |
| Longest wait of a due window, s | 0.7 to 1.1 | 5.1 to 7.3 |

p99 is halved and memory down by a fifth. The price is a millisecond of the median, and windows that wait longer. CPU is about 6% lower, with ranges that touch.

## Against commit `9b1e511`

The same command and kind of machine. Its host was overloaded in the first round and partly in the others, more often in the baseline's runs. The newer
`bench` claims 0.4% fewer bytes. Commit `abee788` differs from this one only in the fixes that [a review asked for](spare-processors.md#what-failed).

| in rounds 1; 2; 3 | `b99be0b` | `9b1e511` |
| --- | --- | --- |
| p99, ms | 43, 51; 122, 63; 50, 59 | 19, 41; 19, 17; 17, 17 |
| p50, ms | 8.3 to 9.4 | 9.0 to 9.7 |
| Slowest announce, ms | 161 to 502 | 29 to 145 |
| p99 of member reads, ms | 55 to 106 | 8 to 30 |
| CPU per announce, µs | 103 to 124 | 101 to 113 |
| Resident, MiB | 1,852 to 1,943 | 1,277 to 1,376 |
| Longest wait of a due window, s | 0.7 to 1.5 | 6.3 to 7.5 |

At this rate little has changed since `aeaafb1` but memory. What followers' waiting gains shows only near the highest rate.
