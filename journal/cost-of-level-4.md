# What feature level 4 cost, before and after the speed work

Level 4 replaced counting, scoring and admission, and none of them had been timed at full size. [Performance](../docs/performance.md) has the method and the current figures.
Both builds got the new generator, whose clients echo ids and pause. The old one echoed none, which understated [the cost of level 3](cost-of-level-3.md).

Before any speed work, `2fedf30` took 4% more CPU than the release for a plain announce and 5% more over HTTPS, and held 53% and 10% more memory, by the medians. No total was wrong.

    benchmarks/run.sh cluster --rate 60000 --warm-up 40s --duration 15s
    CORES=2 benchmarks/run.sh tls --rate 6500 --no-resume --no-hybrid --no-resend --warm-up 15s --duration 10s

These are all of those runs, in the order in which they followed the loading of the peers. Lists are the three turns, and p99 is in ms.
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

Loading the peers took the release 20.2, 20.9 and 15.6 s, and level 4 23.4, 18.7 and 16.6 s. Over HTTPS it took 50.0, 48.2 and 36.1 s, against 43.8, 40.4 and 38.3 s.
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

## After the speed work

The release and `95eefe2` took turns with the commands in [the earlier measurements](earlier-measurements.md#what-feature-level-4-costs). Plain runs lasted 20 s, and runs over HTTPS 5 s. No total was wrong, and over HTTPS there was no election or refusal.
Under the plain load the processors waited for their host for 1,399, 276 and 2 s in the release's turns, and for 235, 2 and 2 s in level 4's, so only the third turn is a clean pair. Over HTTPS they waited under 7 s.

| load | build | run | p99 | CPU each, µs | memory, MiB | told to try again |
| --- | --- | --- | --- | --- | --- | --- |
| Plain, 60,000/s | `2b0a004` | warm-up 1 | 409, 21, 19 | 119, 101, 95 | 1,417, 1,886, 2,056 | 3,488, 0, 0 |
| | | warm-up 2 | 275, 60, 18 | 124, 126, 102 | 1,252, 1,080, 1,091 | 4,484, 0, 0 |
| | | warm-up 3 | 12,001, 93, 23 | 136, 137, 116 | 1,499, 1,298, 1,250 | 105,802, 0, 0 |
| | | warm-up 4 | 12,001, 135, 29 | 159, 137, 122 | 1,903, 1,876, 1,753 | 184,311 (and 8,176 unanswered), 0, 0 |
| | | counted | 12,001, 39, 45 | 146, 127, 131 | 2,348, 2,045, 2,059 | 16,560, 0, 0 |
| | `95eefe2` | warm-up 1 | 43, 22, 22 | 101, 87, 92 | 1,556, 1,610, 1,696 | none |
| | | warm-up 2 | 220, 26, 22 | 122, 97, 89 | 1,744, 1,724, 1,678 | 4,781, 0, 0 |
| | | warm-up 3 | 78, 28, 26 | 119, 104, 107 | 1,877, 1,924, 1,841 | none |
| | | warm-up 4 | 142, 73, 162 | 128, 119, 131 | 2,147, 2,144, 2,288 | 0, 0, 395 |
| | | counted | 244, 161, 104 | 134, 144, 129 | 2,501, 2,502, 2,554 | 2,697, 0, 0 |
| HTTPS, 6,500/s | `2b0a004` | warm-up | 46, 55, 50 | 682, 697, 656 | 1,296, 1,233, 1,364 | none |
| | `95eefe2` | warm-up | 45, 38, 51 | 576, 545, 588 | 1,214, 1,193, 1,317 | none |

Loading the peers took the release 35.1, 17.7 and 15.4 s, and level 4 21.8, 16.3 and 16.2 s. Over HTTPS it took 41.3, 43.0 and 36.8 s, against 37.6, 38.0 and 38.8 s.

- In the clean pair, level 4 takes 3 to 13% less CPU during the first minute. Then the gain is gone, and its p99 is 162 and 104 against 29 and 45. No profile was taken, so the cause is unknown.
- Member reads suffer too. In the counted plain runs their p99 was 180, 166 and 119, against the release's 272, 35 and 40.
- The memory of both builds was still rising when the plain runs ended.
- A run of 5 s is shorter than a window, so only some of the runs over HTTPS include finalization. They are too short to rank the builds by p99 or to give a ceiling.
