# Speed when feature level 2 was first complete

This was the page on performance at commit f800fdf, before the work in [plain-ceiling](plain-ceiling.md), [tls-process](tls-process.md), [aged-state](aged-state.md) and [tenfold-tail](tenfold-tail.md).

Unless stated, a benchmark is open loop, with 2 million peers on 150,000 torrents, real peer lists, a new connection for each announce, 800 witnesses
reporting and 200 member reads a second. Latency runs from the scheduled send, and a refused announce counts as 12 s. Windows last 15 s, so they finalize
120 times as often as by default. Three nodes run on pinned cores of one 32-core AMD EPYC machine, over loopback. Lists of figures are separate runs, and every member's totals were exact after each.

**Feature level 2 is slower than level 1, and most speed targets are missed or not shown.** [Level 1's figures](speed-at-level-1.md) include the
comparison with PostgreSQL (3.1 to 6.3 times its rate), failover times and clusters of up to 15 machines.

## Plain announces

Release `36a7eba` and commit `863e4bc` took turns on an EPYC (family 25), with nodes of 4 cores, 20 s of warm-up and 8 s at each rate. That is too short for many windows to finalize. The first three runs had a busy host.

| | p99 at 20,000/s, ms | p99 at 80,000/s, ms | CPU for an announce at 80,000/s, µs | memory, MiB |
| --- | --- | --- | --- | --- |
| `36a7eba` | 71, 15, 15 | 107, 18, 19 | 96, 77, 75 | 897 to 1,023 |
| `863e4bc` | 16, 16, 16 | 154, 20, 19 | 89, 89, 84 | 1,036 to 1,085 |

A *ceiling* is the highest rate that keeps p99 at or under 50 ms for three runs in a row. One search, on a shared machine of that family, began with an overload at 100,000/s and came down to **36,700/s**.
A new cluster there then had a p99 of 29, 121 and 37 ms at 60,000/s while windows finalized. PostgreSQL with a synchronous standby failed 28,500/s on that machine, and passed 20,000/s on another.
So the goal of five times its rate is **not met**.

### One hot torrent

A torrent of 200,000 peers takes 90% of the announces, on kept connections to three nodes of 4 cores with 15 s windows. The target is 70% of the rate with spread traffic, and it is **missed**.
In single runs on a shared machine, commit `e42be7b` passed 50,000/s spread, and failed 30,000/s on the hot torrent with a p99 of 88 to 113 ms. Release `36a7eba`, which keeps no
[fixed neighbours](storm-neighbours.md), passed 50,000/s on it. The [journal](cold-records.md#one-torrent-of-200000-peers) says where the time goes.

### Floods and imports

One cluster of `3707c7c`, three nodes of 4 cores on a busy machine, took 20,000 plain announces a second in runs of 11 s.

| beside them | p99, ms | |
| --- | --- | --- |
| Nothing | 16, 23 | |
| One passkey's 20,000 announces a second on one torrent, under new peer ids | 18, and **12,000** | The second flood got 5% of the others refused. Once a member is past its quota of records, [each new peer id costs 0.6 ms](rate-limit.md#a-flood-past-the-quota). |
| One passkey's 20,000 scrapes a second, of 100 torrents | 28, **60** | |
| The first 11 s of a tenfold import, which took 36 s | 34 | Its later part was not timed. |

A storm across distant sites has not been measured since admission began to allow for distance.

## HTTPS

Each announce makes a full TLS 1.3 handshake (X25519, P-256) with one of three nodes of 2 cores, with 15 s windows. nginx answers a fixed string on six cores. Each figure is
one 8 s run, on an EPYC (family 25) whose host was overloaded and which ran two benchmarks at a time.

| p99 in ms, at | 3,500/s | 5,000/s | 6,500/s | 8,000/s | 9,500/s |
| --- | --- | --- | --- | --- | --- |
| Commit `ccda0c7` | | 44, 114, 82 | 131, 77, 334 | 12,000, 191, 248 | 1,479 at best |
| Release `36a7eba` | 28, 30 | 127, 134 | 211, 264 | 322, 883 | |
| nginx 1.22 | | | | | 45, 716, 12,000 |

**The target of nginx's ceiling is missed.** Ours is 5,000/s at best, about half of nginx's best. The CPU for an announce is alike, 550 to 570 µs at 9,500/s against 540 and more, but
[collections cause backlogs](tls-handshakes.md#what-sets-the-ceiling-now). With RSA-2048 an announce costs about 2,200 µs, and even 1,400/s had a p99 of 101 ms.

Overload meets its target of 85% of the ceiling and no election. The counts include the 3 s in which the queue empties.

| offered for 8 s | acknowledged for each second | their p99 | elections |
| --- | --- | --- | --- |
| 32,000/s, P-256 | 8,700, 11,800, 9,600 | 1.8 to 1.9 s | 0 |
| 9,000/s, RSA, commit `3707c7c` | 3,100, 3,100, 3,300 | 2.8 to 2.9 s | 0 |
| 24,000/s, P-256, release `36a7eba` | 8,400, 7,800 | 4.1 to 4.6 s | 0 |

A storm of 20,000/s on nodes of 4 cores with 30 s windows **misses** its 50 ms. In one 40 s run of `3707c7c` on loopback, with its leader killed half way, 5% were never acknowledged, and
the others had a p99 of 2.7 s. Half of the seconds before the kill were slow too. At 467 µs each, that peak needs more than two such nodes have, so plan on at least 8 cores a node.

## Sick nodes

Three virtual machines of 8 cores with 2 million peers took a storm of 20,000/s on kept connections, from one generator for each node. The sick node's
went on sending. Each fault lasted 40 s, and each cell is the worst p99 in ms through the two healthy nodes over its last 30 s, in single runs.
The target is 50. Nothing was refused through them, and the totals of the full runs were exact.

| fault | on the hot shard's leader | on a follower | leaders gone after |
| --- | --- | --- | --- |
| 200 ms of delay | 29 | 35 | 4 s |
| 10%, 5% and 2% loss | 29, 40, 26 | 31, 31, 25 | 4 s |
| A pause of 300 ms every 2 s | 34 | 31 | 8 s |
| 32 busy loops | 29 | 28 | 5 s |
| A link of 5 Mbit/s | 50 and **2,203** in two runs | 39 | 5 to 7 s |
| One link cut | 33 | 42 | 2 s |
| A full disk | 38 | 32 | 1 s |
| A disk of 20 operations a second | 35 | 37 | 5 s |

Member reads had a p99 of at most 41 ms, apart from 59 with a link cut and 1,364 in that slow run. A choked leader's shards changed leader up to nine times for six. In one
of three recoveries from a full disk p99 was 1.1 s, for a reason not found. A restarted node's `/readyz` passed 2 to 8 s after its port opened.

Fifteen nodes of 4 cores were measured only on hosts where a bare handler had a p99 of 450 ms or more at 201,000/s, so the targets at that rate are **not shown**.
At 100,500/s the median generator's p99 in three runs was 77, 54 and 83 ms. It was 71, 61 and 69 with the judging of nodes removed, and **37, 43 and 52 for release 36a7eba**.
Three nodes were found sick during the import and the preload, and none in the runs.

## Disk and memory

`go run ./benchmarks/disk -members 130000 -days 3 -seed 51` plays a simulated community through the real shards into the real archive. At feature level 1, scaled to 400,000
members, it added 0.8 to 0.95 GB a day. About 40% of that expires after 180 days, and 11% after 30. Plan on 4 GiB of memory, since no node was run with several days of real state.

### Aged state

`benchmarks/run.sh aged` restarts each of 2 million clients four times under a new peer id, which leaves 10 million records. Release `36a7eba` and commit `ab839fe` ran side by side
on an idle EPYC (family 25), with nodes of 2 cores. The newer run was cut off before its totals were read.

| | target | `36a7eba` | `ab839fe` |
| --- | --- | --- | --- |
| Resident memory | 1 GiB | 3.7 GiB | **1.3 to 1.9 GiB** |
| Restart until replicated | 5 s | 9.8, 10.6, 9.0 s | **7.4, 7.1, 5.5 s** |
| p99 at 20,000/s, straight after the restarts | 50 ms | 128 ms | **258 ms**, with 0.13% refused |

All three are missed. In a longer run of commit `e42be7b` on a shared machine, p99 was 42 to 63 ms, and 102 ms during a backup. Its one restart took 18.9 s, which is not explained.
Whether memory stays flat over days was tested only on the state machine.

## Trials

`go test ./internal/core/audit -run - -bench Large -benchtime 8x` plans and runs trials on the state machines alone, with 400,000 members, 2 million peers and 50
witness machines. Every member claims upload and 2% triple it, which gives 2 million trials a day. It scores no windows. On a busy AMD EPYC, a round of 7.5 minutes took
1.9 s of the shards' time, in calls of at most 37 ms, and added 1.3 MB to the logs. Beside that, a torrent shard took 1.6 ms for a tick and 0.5 ms for a witness machine's poll.

## Moving in

`go test -tags debian ./internal/endtoend -run ALargeSite -bridge-members 400000` moves a Gazelle and a UNIT3D site in at once, each with 2 million peers and its own MariaDB. This is one run on a busy machine.

| | target | Gazelle | UNIT3D |
| --- | --- | --- | --- |
| Moving in | 5 min | 52 s | 55 s |
| Until the first announce after it reached the tables | | 34 s | 41 s |
| Tables behind at 1,100 announces a second | 10 s | 1.0 s | 1.6 s |
| Catching up after 1.15 million announces of distinct peers in 130 s | 5 min, after a ten-minute storm | 51 s | 85 s |

A ten-minute storm was not run. Through `/v1/peer-changes` alone, a row was at most 1.2 s late at 1,100 announces a second while a node was killed, and 2.2 s late at 20,000.

