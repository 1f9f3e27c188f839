# A hot torrent, traced call by call

This goes on from [the first list of its stalls](stalls-of-a-hot-torrent.md). Nothing here changes a byte of the state or of a reply.
The target is 60,000 announces a second on one torrent of 200,000 peers at a p99 of 50 ms, while its windows fall due. **On nodes of 3 cores it is still missed,** at 42 to 106 ms, with nothing refused if each member keeps its address. Nodes of 4 cores were not tried here.

## How it was measured

A build logged every call that held a leading torrent shard for over 3 ms. Three nodes had 3 cores each of a shared EPYC, whose other cores ran builds and tests.

    CORES=3 UP_FLAGS="--window 10s --interval 10s" benchmarks/run.sh cluster --peers 100000 --members 400000 --torrents 8000 \
        --storm-peers 200000 --storm-join 5s --connection proxied --rate 66700,66700,66700 --warm-up 12s --duration 12s

`BenchmarkHotLeader` in `core/torrent` applies the same rate to one leader, with seals and snapshots, and reports the longest call of each kind. Its `ns/op` went from 4.3 to 13 µs with the load on the host, so small gains are from profiles.

**`--connection keep-alive` measures something else.** On loopback a kept connection has the address of the member that opened it, so every peer moves at every announce. Each then takes the long way and sends the ledger an endpoint.
That costs the leader about 16 µs, against 10 with `proxied`, which also keeps its connections and names each member's own address. Earlier entries do not say which they used.

## What held the shard, and what each change gained

| call | before | change | after |
| --- | --- | --- | --- |
| Reading back a shelved row | 21 ms each, and **31 s of a run's 70** | The archive's mark is too short to end a block, so it shared one with a 30 MB window. That block's range of kinds then covered the rows', and every read decompressed it. The mark now has no kind. | 0.05 to 0.3 s of a run in reads over 3 ms, and 17 ms at most |
| A peer that moves, with `keep-alive` | 1.46 s of 12 on the leader | The chains of the index of addresses are linked both ways. | 0.2 s |
| The announce after a capture that follows a seal | 164, 186 and 229 ms | The inputs are encoded at their turn in the snapshot, and a storm's nodes lie in pages that the snapshot shares. These two were timed together. | 10, 8 and 19 ms for the longest entry |
| The snapshot's piece at that turn | 201 ms, once | `fsm.StepAside` lets the shard go on while the piece waits for the inputs. | The shard waited 21 ms at most for any piece, in three runs. |
| Accepting a window's last chunk | 93 ms, once | `fsm.PutShared` lets the archive keep the inputs, which were copied twice. | No chunk took over 4 ms in three runs. |
| Dropping one record, as nearly every sweep of a storm does | 13, 23 and 14 ms, and 30 to 50 more while the next lists filled their contacts | The lists, both indexes and the contacts are renumbered in place. | 5.1, 5.1 and 4.6 ms, and nothing afterwards |
| The same during a snapshot | 104, 128 and 95 ms | The snapshot is renumbered too, and sets aside only the records that go. | 4.9, 4.5 and 5.5 ms |
| Setting records aside for a snapshot | 0.95 s over three nodes in 36 s | They are kept by index in an arena, and not in a map. | 0.43 and 0.67 s |
| The preview | 9.5 s, likewise | It fetches an account's slot without waiting for its length. | 7.3 and 7.8 s |
| The seal that delivers a storm's record, once in its life | 137 ms to join 124 MB, in one run | Whoever encodes the inputs joins the pages. | 0.05 ms |

Figures in threes are alternating runs of the benchmark, whose third round shared its cores with a build. The others are from the cluster, but for the last row.

## In a cluster

Each cell is the storm's p99 in ms for 12 s while windows were due. A percentage is the share that was told to try again, where that was over 1%. No total was wrong in any run that reached its check.

| build | `proxied` | `keep-alive` |
| --- | --- | --- |
| 2651a0a9 | 127, 97, 5% | 11%, 24%, 42%; then the generator ran out of descriptors |
| The first three changes, without the pages | 72, 196, 1% | 13%, 10%, 14% |
| All but the last row | 74, 84, 63; and with an execution trace 310, 78, 104 | 3%, 5%, 3% |
| 641eff40, before and after that run of 2651a0a9 | 42, 65, 106; 74, 80, 55 | |

641eff40 also has a quicker scorer and other changes, so its row is not the gain of these alone.

## Not kept

**Two bytes for each member, read before its seat** ([patch](patches/draws-by-grades.patch)). The draws were the same, and the benchmark gained 0.7 and 0.9 µs in two undisturbed pairs of runs.
In the cluster the draws took 9.7 and 10.9 s with it, and 9.4 without. An announce reads about 100 cold lines, so even 400 kB does not stay in the cache, and the array only added a round of misses.

## The limits on the queue

They refuse nothing that could have been served in 50 ms, and were left alone. A leader's backlog holds 4 MiB, which is 0.4 s of this storm. A node's gate lets one torrent have 5,376 announces in flight, which is 270 ms.
The gate shrinks only while the mean wait is over 80 ms. At its smallest it holds 45 ms of the storm, and it regains its size within a second.

## What is left

The leader's shard is now about 60% busy, and the tail belongs to its node, which uses 2.4 of its 3 cores. The other torrents' p99 there is 32 to 80 ms.
In an execution trace the longest waits for a processor, of 15 to 40 ms, came while the collector marked beside the end of a long query. `Due` and `Sealed` list and encode a storm's window for 0.2 to 0.45 s, and cannot pause. Giving them a pause is the next thing to try.

Some calls still take more than a few milliseconds:

- A `Cut` that shelves 200,000 findings takes 10 to 19 ms.
- The second chunk of a result allocates the scorer's whole state, in up to 13 ms.
- About 100 announces in a run take 3 to 22 ms. Those after the peers had joined were not explained one by one.
- A swarm's records and indexes grow by a copy, which took up to 29 ms while 200,000 peers joined.
- Dropping a record during a snapshot still sets aside every peer that has IPv6. That was not timed.

The reply still costs 1.9 µs and the draws 1.6, nearly all of it cache misses.

## Wrong guesses

I expected seals and captures to be the trouble, and slow reads of shelved rows to have been mended. The test of that mending had a row of the lower kind in every table, which hid the mark. Seals took 3 to 4 ms.
