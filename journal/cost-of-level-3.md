# What feature level 3 cost along the way

[Performance](../docs/performance.md) gives the method. The first section compares release `79328b7` with the last builds, and the others hold the earlier comparisons.
Lists are separate runs, p99 is in ms, and bold figures miss the target of 50. Each pair was timed at a different time, so compare only within a pair.

## The last builds

Release `79328b7`, at level 2, and level 3 took turns three times on an otherwise idle machine. That was commit `43a27c2` for plain announces, and `3470ec6`, which syncs each write only once, for HTTPS.
By the medians, level 3 takes 19% more CPU for a plain announce and 48% more memory at 60,000 a second. Over HTTPS it takes 5 to 8% more CPU and 8 to 9% more memory. The load's clients echo no `tracker id`, so its cost is understated.
No total was wrong in any run.

    benchmarks/run.sh cluster --rate 60000 --warm-up 50s --duration 20s
    CORES=2 benchmarks/run.sh tls --rate 5000,6500 --no-resume --no-hybrid --no-resend --warm-up 30s --duration 8s

The second command gives each node 2 cores, and each announce a full handshake. CPU is the sum over the nodes, and memory is the most that one process held.

| load | level | p99 | CPU each, µs | memory, MiB |
| --- | --- | --- | --- | --- |
| Plain, 60,000/s | 2 | 18, 16, 19 | 112, 99, 97 | 1,254, 1,158, 1,160 |
| | 3 | 35, 26, 22 | 128, 118, 114 | 1,715, 1,699, 1,721 |
| HTTPS, 5,000/s | 2 | 32, 34, 30 | 767, 770, 768 | 860, 826, 841 |
| | 3 | 39, 35, **51** | 804, 767, 831 | 894, 905, 911 |
| HTTPS, 6,500/s | 2 | 35, 37, 31 | 655, 642, 641 | 838, 828, 826 |
| | 3 | 38, 35, 42 | 691, 660, 692 | 890, 905, 912 |

Each run first imports 400,000 members and their torrents, and loads the peers. Memory is higher in the warm-up that follows.

| load | level | importing, s | loading the peers, s | memory in the warm-up, MiB |
| --- | --- | --- | --- | --- |
| Plain | 2 | 2.8, 2.5, 2.4 | 15.3, 12.6, 12.1 | 1,339, 1,465, 1,505 |
| | 3 | 3.3, 2.9, 2.9 | 15.9, 16.4, 15.5 | 1,981, 2,006, 2,024 |
| HTTPS | 2 | 3.3, 2.7, 3.5 | 38.4, 28.9, 32.6 | 879, 895, 895 |
| | 3 | 3.4, 3.5, 3.3 | 37.7, 37.4, 37.0 | 1,295, 1,314, 1,286 |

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
