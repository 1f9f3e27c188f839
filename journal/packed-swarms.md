# Packed swarms

[Swarms that change in place](swarms-in-place.md) supersede these.

## The problem

At the largest site's shape a node held 354 live bytes a peer, of which [295 were swarms, records and accounts](memory-budget.md#where-the-memory-went). A snapshot holds the same state in 132.
Every walk over the swarms, such as a member's page or a survey, also followed several pointers for each torrent, and so did the collector.

## Options

| option | verdict |
| --- | --- |
| Smaller structs: a swarm of 64 bytes and a record of 64 | Not built. By estimate it reaches 190 bytes a peer, and every user of a field changes. |
| A byte slice for each idle swarm | Not built. It leaves 5 million objects to mark, and garbage at each announce. |
| The existing arena | Not used. A freed slot serves only its own size, and all swarms change size together as their peers age. |
| **The snapshot's bytes, in a dense arena** | Chosen. The last string of a size fills each hole. |

An idle swarm is a row of 48 bytes and its encoding. Unpacking is a restore of one swarm, which was already known to leave the state as it was. So no format changed, and replicas need not agree on what is packed.
A window buffer that only remembers is packed with its swarm, so its rare fields were not split off. The slabs and pools that had kept small swarms cheap to mark are gone.

A row has a Bloom filter of its members, and the body begins with their low bits. That finds a member's swarms without an index, which would need a write for every new peer.

## Results

    go test ./internal/core/torrent -run - -bench LargestSite

That is one shard with 2.08 million idle seeders. The machine was overloaded, so the times are single runs and only hints.

| | before | packed |
| --- | --- | --- |
| Heap, bytes a peer | 262 | 169 |
| A collection | 79 ms | 17 ms |
| A page of a member's peers | 80 ms | 12 ms |
| A snapshot | 2.2 s | 0.34 s |
| A restore | 3.9 s | 3.8 s |
| Applying an announce | 7.0 µs | 13.6 µs |

One node then took `bench --largest-site 0.2 --rate 10000,10000 --disturb none,reboot` once with each build. No total was wrong.
The earlier build also lacks the budget's pacing of the collector, so only the live heap shows what packing gains by itself.

| 5 million peers | before | after |
| --- | --- | --- |
| Live heap, MiB | 1,690 | 1,228 |
| Resident at most, MiB | 3,686 | 2,085 |
| CPU for an announce, µs | 117, 98 | 133, 113 |

That suggests about 5.5 GiB live at 25 million peers, which was not run. So the target of 5 GiB resident is missed, and a node of 8 GiB would refuse new peers before that size.
The tenth of the swarms that have a leecher stay unpacked, and take about 300 MiB of the 1,228.

## What it costs, and wrong guesses

I guessed that an announce would cost 1.3 µs more, and it costs about 6, nearly all in coding five records' varints twice. On a site of 150,000 busy torrents that buys little.
So up to 16,384 swarms of a shard stay unpacked while they get four announces in two minutes.

I also expected restores to become a copy. They still decode every record and check every account, which is nearly all of their time.
Keeping each row's summary in the snapshot would end that. Encoding only the records that changed would save about 2.5 µs, but then a change that misses `edit` would be lost, so it was left.

[The run at full size](twenty-five-million-peers.md) came later.
