# Memory after three days

## Problem

The aim is 1 GiB resident. A freshly loaded node meets it, but stopped peers and ended stays are kept for the three-day horizon, and by
then the state's heap was 2.6 GiB in 12 million objects. Replicas with different binaries apply one log, so only the form in memory could
change: every reply, snapshot and archive write had to stay the same.

At 400,000 members the `ordinary` community holds 2.2 million listed peers, 4 million gone ones and 2.6 million stays, of which 99.9% are
complete. The table is from heap profiles of day 4 at 5,000 members, scaled, in MiB. Each is good to a few percent.

| | before | after | how |
| --- | --- | --- | --- |
| Peer records | 960 | 670 | 104 bytes for 144, and less spare room |
| Fingerprints | 380 | 240 | Blocks in three sizes |
| Stays | 560 | 180 | Encoded, in one array for each torrent |
| Outcomes of audits | 70 | 45 | No spare room |
| Accounts, swarms, books, indexes, carries, claims and the directory | about 500 | about 500 | |

    go run ./benchmarks/disk -members 10000 -days 4

| day | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| `90e4cfb`, MiB | 1,288 | 1,886 | 2,421 | 2,641 |
| Now | 964 | 1,337 | 1,667 | 1,805 |
| `90e4cfb`, million objects | 5.4 | 8.6 | 11.5 | 11.7 |
| Now | 2.3 | 2.5 | 2.7 | 2.7 |

The aim is still missed. Even the snapshots, which have no index and no spare room, come to 1.1 GB before compression, and much of that
is peer ids, keys and hashes.

## Options

Savings are at 400,000 members. Those marked as estimates were worked out from the counts and encoded sizes of the same state, and not built.

| option | saves | verdict |
| --- | --- | --- |
| **Complete stays as their snapshot bytes** | 380 MiB, and 8 million objects | Chosen. A stay takes 72 bytes, and took 230 in three objects. |
| The same in a tighter encoding | 40 MiB more, estimated | No: a second codec, and a snapshot could no longer just copy them. |
| **Leave out a count record's zero words** | 260 MiB | Chosen. It costs the same for every announce, and helps a fresh node too. A record that does not fit, such as a leecher's in mid-download, takes 184 bytes. |
| **Blocks for 2, 6 and 13 fingerprints** | 140 MiB | Chosen. Two thirds of all blocks hold six or fewer. |
| Blocks for 2, 4, 8 and 13 | 13 MiB more, estimated | No. Each size keeps its room when peers outgrow it together, as in a storm. |
| Pages of 512 blocks, which the allocator does not round up | 7 MiB, estimated | No: the tests of `count` took twice as long. |
| **Shrink a swarm's array at a sixteenth spare, not a quarter** | 60 MiB | Chosen, for about 30 KB of garbage a second. |
| Gone peers encoded and out of the swarm's array | 270 MiB more, estimated | No. Snapshots and aliases depend on the order of records, so each member that returns would cost a rebuild of its swarm, and a herd would do that thousands of times a second. |
| The same, behind a stub of 16 bytes that keeps the order | 170 MiB more, estimated | No: a cache miss more for every announce, and a second codec. It is the next thing to try. |
| Encode outcomes, split a book's busy fields off, size the index by members | 35, 17 and 17 MiB, estimated | Too small. |

Reaching 1 GiB takes a shorter horizon, or gone peers on disk, where Apply cannot read.

## What it costs

The two builds ran alternately on two cores of a busy AMD EPYC, where runs of one build differ by a third or more. These are means, and none of
the differences stands out from that noise.

| | pairs | before | now |
| --- | --- | --- | --- |
| `BenchmarkAnnounce`, leader | 16 | 3.53 µs | 3.43 µs |
| `BenchmarkAnnounce`, follower | 16 | 2.01 µs | 2.07 µs |
| `BenchmarkStorm`, whose records do not fit the packed form | 8 | 14.8 s | 15.3 s |

A torrent at its limit of 16,384 stays is the worst case for the shelf (`BenchmarkFullShelf`).

| | before | now |
| --- | --- | --- |
| A tick | 17 µs | 0.01 µs |
| Encoding for a snapshot | 970 µs | 120 µs |
| Finding a report's stay | 16 µs | 50 µs |
| A sweep in which some expire | 44 µs | 280 µs |
| Telling strangers from witnesses | a walk for each stranger | 780 µs for each report |

## That nothing else changed

`90e4cfb` and the new code gave the same digests of all snapshots, archive writes and torrent shards' replies to commands, twice a day
over five days of `ordinary` (also with a restore each time), `flaky`, `outage` and `fakers-resetting`. The simulation has no aliases,
`seq` or changing keys, so they were also compared on 60 random logs of 30,000 steps that have those, with replays, huge counters, overlapping
reports and erasures. `TestTheShelfChangesNothing`, `TestAnyRecordSurvivesPacking` and `TestBlocksAgreeWithPlainLists` guard the new forms.

## Wrong guesses

- The benchmark sampled the heap at the runtime's default rate, so it was off by up to a tenth and once by a quarter. It also counted
  replies that the simulation held.
- Carries and claims were expected to have slack. They have about 10 MiB.
- The shelf at first decoded each stay to expire it, which took 2 ms for a full one, and searched its bytes again for each stranger in a report.

## Why the cold store of sessions stays

A design review asked for its removal, because it read a session's fields by their position in the bytes. Trials are no longer sessions, so we expected few to be left.
The `ordinary` community with audits still has 19,016 in three days for 2,000 members, which is 3.8 million at full size: about 270 MB there, and 870 as objects.
So it stays. One function now codes a session's head for both the snapshot and the walks, and expiry decodes whole sessions, which takes 5 ms in place of 0.4 for a torrent with 16,384. A header of its own for each entry would have cost 14% more memory.
