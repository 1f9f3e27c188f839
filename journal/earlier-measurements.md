# Earlier measurements

These figures are from earlier commits, and were not repeated on this release. [Performance](../docs/performance.md) has the current ones.

Unless stated, a benchmark is open loop, with 2 million peers on 150,000 torrents, a new connection for each announce, 800 witnesses and 200 member reads a second.
Latency runs from the scheduled send, and a refusal counts as 12 s. Windows last 15 s, so they finalize 120 times as often as by default. Three nodes of 4 cores share
one 32-core AMD EPYC (family 25). A *ceiling* is the highest rate with a p99 of at most 50 ms. Lists are separate runs, times are p99 in ms, and **bold figures miss their target**.

## What feature level 4 costs

Release `2b0a004`, at level 3, and commit `95eefe2`, at level 4, took turns three times under the latter's generator. The host was contended in the first two plain runs of level 3 and the first of level 4.
After 80 s of plain announces, level 4 misses the target for p99 in every run, even on a quiet host, while level 3 meets it in two of three. By the medians, level 4 takes about the same CPU there and holds 22% more memory.
Over HTTPS it takes 13 to 15% less CPU up to 8,000 a second and the same at 9,500, and holds 11 to 48% more memory. Those runs last only 5 s, and neither level met the target three times at any rate.
No total was wrong. At this interval of 30 s [deaf clients are never redirected](../docs/counting.md), so the cost of redirects is left out.
Except for the zones, every other figure on this page is from level 2 or earlier. The journal has [the warm-up runs](cost-of-level-4.md#after-the-speed-work) and [the cost of level 3](cost-of-level-3.md).

    benchmarks/run.sh cluster --rate 60000 --warm-up 80s --duration 20s
    CORES=2 benchmarks/run.sh tls --rate 6500,8000,9500 --no-resume --no-hybrid --no-resend --warm-up 5s --duration 5s

`SERVER` names another build to run as the nodes. The second command gives each node 2 cores, and each announce a full handshake. CPU is the sum over the nodes, and memory is the most that one process held.

| load | level | p50 | p99 | CPU each, µs | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Plain, 60,000/s | 3 | 29, 10, 10 | **1.4% refused**, 39, 45 | 146, 127, 131 | 2,348, 2,045, 2,059 |
| | 4 | 16, 16, 15 | **244 with 0.2% refused, 161, 104** | 134, 144, 129 | 2,501, 2,502, 2,554 |
| HTTPS, 6,500/s | 3 | 20, 29, 19 | **51, 73**, 44 | 654, 701, 666 | 1,216, 1,152, 1,230 |
| | 4 | 27, 25, 24 | **86, 55**, 39 | 609, 565, 540 | 1,406, 1,354, 1,347 |
| HTTPS, 8,000/s | 3 | 24, 29, 23 | **66, 73, 59** | 591, 601, 589 | 1,006, 1,013, 1,022 |
| | 4 | 25, 25, 28 | 43, 47, **64** | 515, 495, 550 | 1,406, 1,355, 1,366 |
| HTTPS, 9,500/s | 3 | 25, 42, 22 | **73, 358**, 47 | 517, 557, 494 | 917, 913, 950 |
| | 4 | 34, 36, 29 | **95, 258, 75** | 527, 519, 510 | 1,369, 1,360, 1,324 |

## Plain announces

Two builds and PostgreSQL with a synchronous standby took turns three times on 12 idle cores, with three runs of 10 s at each rate.

| | 80,000/s | 100,000/s | CPU each |
| --- | --- | --- | --- |
| Release `36a7eba` | 16 to 24, once 73 | 18 to 89, two of nine over 50 | 63 to 91 µs |
| Commit `b84c133` | 16 to 25 | 23 to 118, five of nine over 50 | 76 to 97 µs |

PostgreSQL, with 300,000 peers, passed 24,000/s and mostly failed 28,000/s. Our ceiling is **3 to 4 times** its own, against a goal of five.

When a torrent of 200,000 peers took 90% of 50,000/s, five runs of `0a8401b` gave it 20, 27, 20, 29 and **2% refused**. At 70,000/s it had **64**, so it misses 70% of the spread ceiling.

Beside 20,000 announces a second, one passkey's equal flood of new peer ids gave the others 23, 19 and 38, and its scrapes 24 and 19, against 21 and 16 without (`848e884`).

## HTTPS

Each announce makes a full TLS 1.3 handshake (X25519, P-256) with nodes of 2 cores, in runs of 8 s. nginx 1.22 answers a fixed string on six cores. The target is its ceiling.

| | round 1 | round 2, overloaded host | round 3 |
| --- | --- | --- | --- |
| Ceiling of `b88af4c` | **under 5,569/s** | 7,600/s | 7,641/s |
| nginx's | 7,600/s | cut off, past 7,641 | cut off, under 6,953 |
| `36a7eba` at 5,000 and 6,500/s | 36, 64 | 120, 2,142 | 39, 51 |

With RSA-2048 the ceiling is about 1,300/s. At four times the ceiling, 8,300 and 10,500/s were acknowledged, or 3,100 with RSA, with no election.
Overloading one node moved the others from 37 to 48, and on an overloaded host **from 117 to 505**.

In a storm whose leader is killed, with four handshakes in five announces, 15,000/s had 43 apart from 2 s. At 20,000/s **2.2% went unacknowledged**. Each costs 400 µs, so plan on 6 cores a node.

## Three sites

Nodes of 2 cores in network namespaces, 20, 50 and 80 ms apart, took a plain storm of 15,000/s with 400,000 other peers, and one fell silent.
In three runs acknowledgements resumed after 1.8 to **2.2 s**, and **0.3 to 0.5%** were shed. The targets are 2 s and none.

[Zones](../docs/operations.md#zones-and-replicas) 30 ms apart were measured only at a small size: 100,000 peers over HTTPS, with all nodes and the generator on three cores of a busy machine. No total was wrong.

| lost | a second | p99 before | longest wait (target 3,000) | p99 after (target 110) |
| --- | --- | --- | --- | --- |
| One zone of three, six nodes | 200 | 99 | 1,275 | 99, 94 |
| The same | 500 | 159 | 1,352 | **117, 113** |
| Two of seven nodes, five replicas | 200 | 143 | 1,330 | **159, 178** |

## Sick nodes

Three virtual machines of 8 cores took a storm of 20,000/s on kept connections. Each fault lasted 40 s on the hot shard's leader. These single runs of `29fd917`
give the worst p99 through the healthy nodes after 10 s, where the target is 50. Nothing was refused there.

| fault | announces | member reads | `/readyz` fails after |
| --- | --- | --- | --- |
| 200 ms of delay | 19 | 11 | 4 s |
| 10, 5 and 2% loss | 21, 21, 24 | 12 | 4 to 7 s |
| Pauses of 300 ms every 2 s | 22 | 12 | 8 s |
| 32 busy loops | 20 | 10 | 4 s |
| A link of 5 Mbit/s | 24, **108** | 15, **67** | 2 s |
| A full disk, and a slow one | 31, 25 | 16, 13 | |

Each shard moved away once, and at most once back. After a fix, `66ff4dd` had 21 with the choked link and 18 with a link cut, on one machine. Faults on followers were last measured at `ab839fe`, at 25 to 42.
On three sites, a node with 200 ms of delay was **not found sick**, and the others had 578.
Without faults nobody was found sick, in six storms of 13 minutes on one or three sites, and in one of 58 minutes on three emulated sites.

Fifteen virtual machines of 4 cores ran `29fd917` with 20 million peers. [The tail is mostly finalization](tenfold-tail.md).

| | p99 | p99.9 | member reads |
| --- | --- | --- | --- |
| A bare handler at 201,000/s | 19 | 41 | |
| 100,500/s | 37, 41 | 55, 67 | 37, 50 |
| 201,000/s (targets 49, 150, 20) | **104, 126, 167** | **167, 221, 317** | **112, 154, 167** |

With one node lost at 100,500/s, p99 was 796 for 3 s and then 38 to **281**. The rebuild took 14 s.

## Disk and memory

At feature level 1, a simulated community scaled to 400,000 members added 0.8 to 0.95 GB a day. About 40% of that expires after 180 days, and 11% after 30.

The aged benchmark restarts 2 million clients four times, which leaves 10 million records, on nodes of 2 cores. The two builds took turns on a busy machine.

| | target | `36a7eba` | `9b776eb` and later |
| --- | --- | --- | --- |
| Resident MiB at 1,100/s | 1,024 | 3,570 to 3,800 | 986 to **1,103** |
| Restart, s | 5 | 10.7, 8.3 | 4.7, 3.9, 3.0 |
| 20,000/s after the churn | 50 | 96, 221 | 46, 45, **58** |
| During a backup | 50 | 428, 226 | **53**, 28, 21 |
| During a node's return | 50 | 527, 254 | **134, 85**, 46 |
| During a tenfold import | 50 | 1,045, 1,236 | **155**, 40, **757** |

Memory peaked at 1,780 MiB, and real witness sessions would add about 420, so plan on 4 GiB. That it stays flat was tested only on the state machine.

With 2 million trials a day, a planner's round took 1.9 s of the shards' time.

## Moving in

At 400,000 members and 2 million peers, Gazelle and UNIT3D moved in within 52 and 55 s. At 1,100 announces a second their tables were 1.0 and 1.6 s behind, and after a burst
of 1.15 million announces in 130 s they caught up in 51 and 85 s. A ten-minute storm was not run.

## Repeating them

    benchmarks/run.sh ratios
    benchmarks/run.sh cluster --warm-up 30s --rate 20000,20000,20000 --disturb none,announces,scrapes
    CORES=2 [KEY=rsa] benchmarks/run.sh https --duration 8s
    benchmarks/run.sh tls --no-resume --no-hybrid --connection mixed --storm-peers 60000 --storm-join 8s --duration 22s --kill-after 8s --rate 20000
    benchmarks/sites.sh --peers 400000 --duration 26s
    RATE=200 PEERS=100000 benchmarks/zones.sh --witnesses 8 --reads 2
    CORES=2 benchmarks/run.sh aged
    go run ./benchmarks/disk -members 130000 -days 3 -seed 51
    go test ./internal/core/audit -run - -bench Large -benchtime 8x
    go test -tags debian ./internal/endtoend -run ALargeSite -bridge-members 400000

The scripts need Linux, PostgreSQL and nginx. They run `lanternhold bench`, which checks every total, and needs a new cluster since its members get guessable passkeys.
Its clients follow redirects, and all but `--deaf-percent` (5) of them echo their `tracker id`. Those pause at `--pause-percent` (2) of their announces, and resume at the next.
`--largest-site 1` loads 25 million peers on 5 million torrents, with 200,000 for the heaviest member, and `0.2` a fifth of that. `--disturb reboot` restarts the clients of a seedbox host.
On N machines, `init` with 4N torrent shards and N member shards. Give each generator its own node, `--part` and the same `--start-at`, and merge their `--json` reports with `go run ./benchmarks/merge`.
