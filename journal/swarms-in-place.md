# Swarms that change in place

This supersedes [packed-swarms.md](packed-swarms.md).

## The problem

A small swarm rested as its snapshot's bytes. So an announce decoded and encoded all of its records, which nearly doubled its cost, and a sweep did that for every swarm.
Busy swarms were spared that by staying on the heap, as about eight objects each. A node at 24,000 announces a second had 500,000 to 800,000 objects, and marked them for 80 to 240 ms.
At 25 million peers the swarms took 4,250 MiB, which is 178 bytes a peer.

## Options

| option | verdict |
| --- | --- |
| The `Peer` struct itself, in slabs | Not built. It has 88 bytes, so a peer would take more than before. |
| Accessors for every field of a 48-byte record | Not built. Every rule would change, to save two copies of 88 bytes. |
| Snapshot bytes with a directory, decoded lazily | Not built. Snapshots would stay a copy, but lists and searches would parse varints in every record. |
| Each account in an arena, by a handle | Not built for small swarms. It costs about 10 bytes and a cache miss, and a freed slot serves only its own size. |
| **Fixed columns, with accounts behind them, and records read on demand** | Chosen, for swarms of up to 64 records. |
| Keeping level 5's snapshot, and coding records in a `codec.Page` | Built and taken out. A record took 115 ns to decode either way. |
| Prefetch instructions in place of reads that touch memory | Built, and kept as [a patch](patches/prefetch-instructions.patch). No gain showed on a shared machine, and no quiet one was tried. |
| **Nearly the body's bytes as the snapshot of level 6** | Chosen. Only the numbers of clients differ between replicas, so a snapshot spells those out. |

`swarms/body.go` has the layout. A record takes 48 bytes and its account, where its varints and its tag took about 54. The first eight bytes of a peer id and its user agent share one number.
A swarm's row is one cache line, and no longer moves when it is swept. None of that needs a feature level.

From level 6 a snapshot has every small, usual swarm flat (`swarms/flat.go`), whether a replica has packed it or not. A restore checks the keys and the tails' bounds, and copies the rest. It still decodes each buffer, for the schedules.

A swarm's buffer lies in its body as a snapshot has it, unless the swarm is busy or its window is sealed. An announce decodes it only to add a claim, and into a buffer that it uses again.
Larger swarms, and those with witnesses, stay on the heap. So the objects are not quite independent of the swarms: a shard has up to 16,384 busy buffers, and one for each swarm with free downloads.

`core/slots` is now the one table behind the index of swarms, a large swarm's index of members, and the outbox's index of usage. An entry takes four bytes, with the spare bits as a tag.
The announce log keeps its own. Its rows lie in the slots, so the shared table would add a cache miss. That was not measured, and neither was `swiss`, which the core may not import.

## Results

    go test ./internal/core/torrent -run - -bench LargestSite -largest-peers 600000 -cpu 1

The first two columns ran side by side on a shared machine, twice each, and differ only by this change. The last is one run on the same cores, with later changes elsewhere.

| | snapshot bytes | in place | with flat snapshots |
| --- | --- | --- | --- |
| Heap, bytes a peer | 171 | 127 | 127 |
| An announce and its making, µs | 11.2, 10.6 | 6.0, 7.1 | |
| A sweep, ms | 422, 513 | 28, 33 | |
| A collection, ms | 3.0, 2.3 | 0.8, 0.8 | |
| A page of a member's peers, ms | 2.8, 2.7 | 3.5, 3.5 | |
| A snapshot, ms | 51, 47 | 178, 176 | 41 |
| A restore, ms | 366, 353 | 301, 314 | 128 |
| A snapshot, bytes a peer | 104 | 104 | 110 |

So at level 5, which a cluster keeps only during its upgrade, a snapshot costs three times what it did.

One node took `bench --largest-site 1`, which is 25 million peers, and then 5,000 announces a second for 8 s. No total was wrong.
It is one run at 8e3916ae, with its files in memory (tmpfs) and the generator on the same four cores of a shared machine.
It includes the smaller directory and the brief accounts of clients that have only started. Without those accounts a peer took about 50 bytes more.

| | 450a7c56, in a cluster | now, one node |
| --- | --- | --- |
| Swarms, rows and index, bytes a peer | 178 | 107 |
| Live heap, MiB | 5,080 | 3,089 |
| Resident, MiB | | 4,401 |
| Objects on the heap | | 449,000 |
| A restart, until ready | 14 to 17 s | 6.1 s, and 5.4 s the second time |

The first restart took 18 s of CPU. In its first five seconds, 6.4 s of CPU restored swarms, 3.5 applied the log, 3.0 restored the directory and 2.6 read files.
Just after it the live heap was 4,145 MiB. I did not find out what held the extra 1,056 MiB, or for how long.

## Wrong guesses

- I expected busy swarms to get quicker. They had been on the heap, and opening and closing one costs about what its cache misses did: 13.3 µs before and 13.7 after, over three replicas, side by side on a shared machine. Their gain is the collector's.
- I expected level 5's format to do, and snapshots to wait for memory. They were bound by varints, so neither a quicker coder nor prefetching helped, and only the new format did.
- The first version rebuilt a body for each new peer, and was slower than the heap while peers joined. A record is now inserted.
- Filtering the schedules after a split gave due windows another order. No command depends on that, but the recorded logs of the releases pin it, so they are filled in the queue's order as before.
- Two thirds of the old benchmark's split was the reply's buffer, growing 4 MiB at a time through the cold log.

## What is left

The announces of a split's child wait for its snapshot to be encoded, saved and restored. For 0.2 s it would have to serve from its parent's memory before the save, which changes what makes it durable.
