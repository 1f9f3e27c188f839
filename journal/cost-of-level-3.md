# What feature level 3 cost along the way

[Performance](../docs/performance.md#what-feature-level-3-costs) compares release `79328b7` with the last builds, and gives the method. These are the earlier comparisons.
Lists are separate runs, p99 is in ms, and bold figures miss the target of 50. Each pair was timed at a different time, so compare only within a pair.

## Plain announces

Each pair of builds took turns three times on an otherwise idle machine, with `benchmarks/run.sh cluster --rate 60000 --warm-up 50s --duration 20s`. The second pair differs by
`tracker id`, which the load's clients do not echo, and by the log's parity, and the third by the site id in each announce and the bound on forwarding. The host was contended in the first runs of each.
Memory peaked while the peers were loaded, at up to 1,985 MiB. No total was wrong in any run.

| | p99 | CPU each, µs | memory, MiB | importing the community, s |
| --- | --- | --- | --- | --- |
| `79328b7` | **69**, 28, 26 | 134, 119, 114 | 1,156, 1,169, 1,146 | 2.9, 2.7, 2.8 |
| `62ec2c3` | **51**, 28, 18 | 137, 122, 112 | 1,287, 1,530, 1,490 | 4.4, 3.5, 3.7 |
| `1795c53` | **65**, 21, 19 | 120, 112, 109 | 1,565, 1,501, 1,388 | 3.1, 3.2, 2.9 |
| `a1f452e` | 28, 19, 18 | 123, 112, 105 | 1,670, 1,644, 1,646 | 3.5, 3.2, 3.2 |
| `5d1dc60` | **111**, 20, 24 | 132, 113, 112 | 1,650, 1,398, 1,511 | 3.1, 3.2, 2.9 |
| `57a3221` | 27, 22, 20 | 121, 115, 108 | 1,635, 1,524, 1,544 | 3.3, 3.1, 2.8 |
| `79328b7` | 18, 17, 17 | 108, 104, 93 | 1,084, 1,113, 1,072 | 2.6, 2.6, 2.7 |
| `3470ec6` | 24, 19, 26 | 118, 115, 115 | 1,481, 1,502, 1,707 | 3.2, 3.1, 2.9 |

## HTTPS

| | p99 at 5,000/s | CPU each, µs | p99 at 6,500/s | CPU each, µs | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| `79328b7` | 33, 37, 48 | 774, 748, 798 | 33, 39, 48 | 639, 624, 695 | 847, 861, 841 |
| `2c84427` | 42, 49, **55** | 800, 840, 799 | 37, **62**, 47 | 683, 701, 677 | 881, 918, 906 |
