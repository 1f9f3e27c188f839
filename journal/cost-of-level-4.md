# What feature level 4 cost before any speed work

Level 4 replaced counting, scoring and admission, and none of them had been timed at full size. [Performance](../docs/performance.md#what-feature-level-4-costs) has the method and the counted runs.
Both builds got the new generator, whose clients echo ids and pause. The old one echoed none, which understated [the cost of level 3](cost-of-level-3.md).

These are all the runs, in the order in which they followed the loading of the peers. Lists are the three turns, and p99 is in ms.
The machine's processors waited for their host for 314, 73 and 3 s in the release's turns, and for 143, 22 and 4 s in level 4's. The third turn is thus the cleanest.

| load | build | run | p99 | CPU each, µs | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Plain, 60,000/s | `2b0a004` | warm-up 1 | 19, 70, 16 | 113, 142, 105 | 1,807, 1,843, 1,986 |
| | | warm-up 2 | 22, 143, 23 | 109, 134, 105 | 1,315, 1,513, 1,429 |
| | | warm-up 3 | 23, 40, 21 | 119, 122, 114 | 1,094, 1,093, 1,099 |
| | | counted | 23, 29, 26 | 119, 122, 118 | 1,197, 1,189, 1,211 |
| | `2fedf30` | warm-up 1 | 22, 20, 19 | 118, 122, 117 | 1,696, 1,626, 1,632 |
| | | warm-up 2 | 29, 18, 16 | 115, 112, 109 | 1,309, 1,321, 1,317 |
| | | warm-up 3 | 29, 26, 20 | 126, 120, 118 | 1,550, 1,471, 1,741 |
| | | counted | 41, 26, 24 | 124, 125, 120 | 1,784, 1,827, 1,932 |
| HTTPS, 6,500/s | `2b0a004` | warm-up 1 | 132, 52, 44 | 679, 659, 645 | 1,188, 1,206, 1,322 |
| | | warm-up 2 | 152, 70, 50 | 661, 666, 649 | 1,006, 964, 1,094 |
| | | counted | 151, 46, 49 | 641, 654, 642 | 922, 920, 926 |
| | `2fedf30` | warm-up 1 | 65, 68, 56 | 680, 677, 675 | 1,098, 1,101, 1,126 |
| | | warm-up 2 | 90, 55, 56 | 692, 667, 665 | 1,095, 1,082, 1,068 |
| | | counted | 55, 73, 57 | 672, 688, 646 | 1,021, 1,012, 991 |

Importing 400,000 members took 3.1 to 4.6 s with the release and 3.4 to 4.0 s at level 4. There was no election in any run over HTTPS.

## What these runs leave open

- Under the plain load, level 4's memory rises once windows finalize, while the release's stays near 1,200 MiB. One minute of load was too short to show where it stops.
  An earlier build of level 3 held 1,700 MiB in a longer run with the old generator, so some of the gap may be a matter of timing.
- Nothing was redirected. Timing redirects needs an interval of at least 5 minutes, and then no window finalizes in a short run.
- In the cleanest turn, p99 over HTTPS was 7 to 13 ms higher at level 4, for 1 to 5% more CPU. No profile was taken, so the cause is unknown.

## A minute of load is not the steady state

One run of 160 s reached a p99 of 234 ms and 2.7 GiB, and we feared that level 4 decays under load. It had no control. So the release and 2c46449f took turns three times on a quiet machine, with
`benchmarks/run.sh cluster --rate 60000 --warm-up 110s --duration 20s`. Both climb for a minute and then level off. No total was wrong.

| | first 20 s: µs | after 60 s: µs | MiB | p99 of each 20 s after the first minute |
| --- | --- | --- | --- | --- |
| Release | 111, 102, 101 | 116 to 143 | 1,748 to 2,180 | 109, 37, 77, 126; 27, 40, 47, 41; 22, 29, 32, 40 |
| Level 4 | 111, 109, 126 | 135 to 153 | 2,159 to 2,761 | 90, 86, 34, 118; 45, 130, 63, 64; 68, 60, 44, 36 |

Level 4 costs about a tenth more there, and not a twentieth. Short runs flatter both builds.
