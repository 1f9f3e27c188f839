# Speed at feature level 1

These were the figures of release 36a7eba. Most were not repeated at feature level 2, which is slower, so they describe what there is to get back to.

All figures are open loop: 2 million peers on 150,000 torrents, real peer lists, a new connection for each announce, 800 witnesses
reporting and 200 member reads a second. Latency runs from the scheduled send, and a refused announce counts as 12 s. Every
member's totals were exact after every benchmark below, and nobody was convicted. Unless stated, the code is commit `abee788`.

Unless stated, the hardware is one 32-core AMD EPYC (family 26) virtual machine over loopback, with each node pinned to its own cores and
other benchmarks on the rest. Lists of figures are separate runs.

Most runs use a **15 s window** and a warm-up, so that windows finalize throughout, 120 times as often as with the default. With
**default windows** none falls due within a run, which is how a cluster spends all but a few seconds of each half hour.

## The highest rate

A rate is sustained if three 10 s runs in a row keep p99 at or under 50 ms. Three nodes of 4 cores with 15 s windows took turns with
PostgreSQL and its synchronous standby on the same 12 cores. The bare handler is fasthttp, at one node's share of the rate.

| machine | Lanternhold | PostgreSQL | ratio (target 4) | CPU per announce, all nodes, against the bare handler (target 2 times) |
| --- | --- | --- | --- | --- |
| EPYC, family 26, idle but for light work in the first round | 169,960/s | 37,307/s | 4.6 | 45 and 41 µs |
| | 212,185/s | 33,950/s | 6.3 | 38 and 33 µs |
| | 238,708/s | 46,387/s | 5.1 | 35 and 33 µs |
| EPYC, family 25, idle | 86,911/s | 23,877/s | **3.6** | 89 and 74 µs |
| | 86,911/s | 27,906/s | **3.1** | 79 and 74 µs |
| | 95,506/s | 25,953/s | **3.7** | 81 and 76 µs |

**The target of 4 is met on the newer machine and missed on the older.** That of CPU is met on both. On the older one an announce costs Lanternhold and the bare
handler about twice the CPU, and PostgreSQL only half as much again. The search steps by 5 to 11%, and hosts vary by more.



At these rates nodes use about two thirds of their cores. The slow seconds are mostly those in which a collection falls on finalization.

## The other targets

| | target | measured | |
| --- | --- | --- | --- |
| 20,000/s on 3 nodes of 2 cores, one dead | p99 at or under 50 ms | 15, 16 and 15 ms. With default windows 15 ms in all three | met |
| Storm at 20,000/s on nodes of 2 cores: 60 s windows, reports 2 minutes late, its leader killed | the same for each class, apart from 2 s at the kill | Storm 16 ms and the rest 15 ms, in all three runs. None was refused, and the slowest took 0.5 s | met |
| Herd at 1.3 times the highest rate | 85% of the highest rate acknowledged | At least 129% in all six rounds, at a p99 of 79 to 160 ms for those acknowledged, and within 2.6 GiB | met |
| | the rest refused quickly | In two rounds 0.1% were refused, at a p99 of 39 and 62 ms. In the fastest, at 310,000/s, another 1.1% got no reply; the generator, with 20,000 descriptors, is the likely cause | nearly |
| Finalization | within 10 s of being due | Within 7.6 s up to the herd's rate | met |
| | | 10.9 s in a storm with 10 s windows and reports 2 minutes late, not counting the [wait behind an earlier window](../docs/method.md#windows) | **miss** |
| | no step in p99 | At 20,000/s it is within 0.3 ms of that with default windows, on 4 cores and on 2 with one node dead | met |
| | | Near the highest rate p99 doubles or triples | **miss** |
| A storm's window | scores in under 1 s | Met alone. Inside a busy node of 2 cores it has taken up to 1.1 s | at the limit |
| Member reads at 20,000/s | p99 at or under 20 ms | 4 to 5 ms on 4 cores. 6 ms on 2 cores with one node dead, and in the storm | met |
| Resident memory | 1 GiB | 832 to 949 MiB when newly loaded | met |
| | | 1.2 GiB with 15 s windows, 1.6 GiB in the storm (2.1 with 10 s windows), and 1.5 to 1.6 GiB with three days of restarts | **miss** |
| Disk | 1 GB a day | Below | met, in simulation |
| Restart | 10 s | 1.9 s until all three killed nodes were ready and replicated. Other cases | met |
| One slow disk | does not move p99 | See the black-box check | **near miss** |
| Tenfold on 15 nodes | 200,000/s with p99 at or under 50 ms | Below | met on quiet hosts |

The 2-core figures need the cores to be the nodes' own. With the machine's other cores busy, commit `c899179` had a p99 of up to 28 ms, and 19 ms for member reads
(30 and 31 ms where the generator too was short of cores). With
other work on the same cores it has passed 50 ms. Give nodes 4 cores for a margin. On loopback the kernel bills the server's half of each TCP handshake to
the generator, for every server alike.

## Separate machines

Fifteen virtual machines of 4 cores (EPYC, family 26), taken as they came, with 1.33 million peers, four torrent shards and one generator machine for each node.
Each cell is the p99 in ms over all generators, for three 28 s runs in a row with 15 s windows. The rates rose in the order of the rows. Every announce was acknowledged.

| announces a second for each node | 3 nodes | 6 nodes | 9 nodes | 15 nodes (20 million peers) |
| --- | --- | --- | --- | --- |
| 3,000 | | | | 15, 16, 16 |
| 6,000 | | | | 22, 23, 22 |
| 9,000 | 22, 24, 23 | 31, 23, 30 | 22, 22, 25 | 31, 30, 30 |
| 13,400 | 30, 35, 31 | 67, 37, 29 | 38, 30, 34 | 36, 35, 38 |
| 16,000 | 33, 33, 32 | 61, 34, 54 | 50, 41, 57 | not tried |
| 19,000 | 38, 82, 63 | | | |
| Highest sustained of these | 48,000/s | 54,000/s | 120,600/s | **201,000/s** |
| Share of linear growth from 3 nodes (target 70%) | | **56%** | 84% | 84% |

Fifteen nodes sustain the tenfold peak. Six miss their share by one run of 67 ms. Windows waited at most 7.4 s, a node of the 15 peaked at 3.6 GiB, and nobody ended as a suspect.

**These figures depend on the hosts.** The machines' network is a tunnel in user space, and here the bare handler had a p99 of 7 ms at 13,400 a second on each. On hosts where
it had 23 to 26 ms, 15 nodes of commit `aeaafb1` had 227 to 249 ms, since [any one stalled node sets p99](scaling-out.md). That gap is the hosts' and not the
code's: on the nine machines above, that code had 36 to 42 ms. A real network was not measured.

## Failover

| | measured | target |
| --- | --- | --- |
| Slowest announce when a leader loses power, simulated | 1.17 s | 2 s |
| The same when its process is killed, and when it is stopped with SIGTERM | 0.47 s and 15 ms | 2 s |
| Slowest announce when a real node is frozen at 20,000 a second, with 2 million peers | 1.26 s | 2 s |
| p99 before and after one node's syncs take 500 ms, simulated | 6.0 and 6.9 ms | unchanged |
| Slowest barrier on a node whose syncs take 2.5 s, simulated | 0.11 s | |
| Slowest announce when the link between two nodes is cut, simulated | 1.67 s | |
| CPU of all three hosts for one announce at 100,000 a second, without I/O or state machine | 1.4 to 1.6 µs | |

    go test ./internal/faultsim -run 'TwoSeconds|SlowDisk|Barriers' -v
    go test ./internal/cluster/replica -run '^$' -bench Command -count 3

The third row is one run of `lanternhold bench --rate 20000` against two nodes of `lanternhold up`, with SIGSTOP sent to the
other. It and the last row are from a 32-core AMD EPYC machine that was busy with other work. In the simulator a sync
takes 0.2 to 3 ms, and the slow disk's small effect is that of waiting for both other disks instead of the faster two of three.

## Other interfaces

| | Lanternhold's size, at 20,000/s | tenfold, at 45,000/s and at 201,000/s (the median generator) |
| --- | --- | --- |
| Import of all members and torrents | 1.3 s | 18 s |
| Member read, p99 | see above | 13, and 23 to 35 ms |
| Scrape of 10 torrents, p99 | 3 to 4 ms | 12, and 23 to 30 ms |
| Witness report, p99 | 9 to 10 ms | 19, and 36 to 48 ms |
| History page, p99 (mostly short pages) | 4 ms | 12, and 22 to 31 ms |
| `replay --all` afterwards | 1.8 s for 299,000 windows and 282,000 verdicts | 98 s for 4.3 million windows and 3.6 million verdicts (`aeaafb1`, on slower hosts) |
| `backup` afterwards, with its check | 2.4 s for 157 MB | 51 s for 1.8 GB (the same) |

At the tenfold peak member reads **miss** their 20 ms.

One witness machine on two cores verified 6.7 to 6.8 Gbit/s in plain text and 3.1 to 3.4 under RC4, against a target of 1. That is
`go test -run - -bench Machine ./internal/witness`, twice, over loopback on a 32-core AMD EPYC that was busy with other work.

## Restarts

Three processes at `GOMAXPROCS=2` on a busy 32-core AMD EPYC virtual machine held 2 million peers, 400,000 members and almost no history, in 131 MB of log and 75 MB of
snapshots. Each case was run three times at feature level 1, with the files in the page cache.

| | `/readyz` | `fully_replicated` | peak memory |
| --- | --- | --- | --- |
| One node killed and started | 0.5 to 0.7 s | 2.0 to 2.7 s | 800 to 871 MiB |
| All three killed and started | 1.1 to 1.2 s | 2.4 to 2.5 s | 754 to 799 MiB |
| One node started with an empty disk | 1.3 to 2.1 s | 4.3 to 5.2 s | 640 to 731 MiB |

Its backup had 96 MB. In one run `verify` took 1.0 s, and `restore` of three nodes in turn 8.7 s.

## Moving in

One run each, on three nodes of `lanternhold up` sharing a 32-core EPYC with other work (load average 27 to 39).

| | 400,000 members, 150,000 torrents | ten times that |
| --- | --- | --- |
| `import` of the members | 1.8 s | 18 s |
| of the torrent lines | 0.5 s | 5.2 s |
| of the balances | 1.0 s | 10 s |
| of 2 million peers | 8.9 s | not measured |
| of 3,000 torrent files of 30 kB | 1.8 s | not measured |
| reading the whole feed, from a Python loop | 2.5 s | 24 s |
| `GET /v1/stats`, or `/v1/cases` with none open | 5 to 10 ms | 6 to 13 ms |
| previewing a revocation | 0.1 s | 0.9 s |

The example consumer applies about 3,000 members and activities a second to a MariaDB on the same machine.
