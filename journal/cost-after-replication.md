# What an announce costs after replication

## The problem

In the settled benchmark a plain announce cost 135 to 150 µs, against a floor of 33, and each node made over 2 kB of garbage for it.
Two settled clusters were profiled for 30 s, on three cores of a machine whose load was 70 to 130. One had three nodes, 166,000 peers and 5,000 announces a second.
The other had one node, 500,000 peers and 15,000 a second, since only that gave batches of a realistic size. It fell behind at times. Rows overlap.

| share of the CPU, % | three nodes | one node |
| --- | --- | --- |
| Applying announces | 8.2 | 11.0 |
| Allocating, marking and sweeping | 14.6 | 11.3 |
| The ledger's sums for `/metrics` | 2.8 | 6.6 |
| Scoring, with the rest of the finalizer | 1.9 | 6.0 |
| The ledger's deliveries | 4.3 | 4.7 |
| Pebble's memtable | 2.2 | 1.5 |
| Its flushes and compactions | 0.6 | 2.4 |
| Snapshots | 0.4 | 2.5 |
| The census of shared passkeys | 0.2 | 2.6 |
| Parsing tracker ids | 0.8 | 1.7 |

The guess was that scoring and compression would lead. Instead **30% and 47% of all garbage came from `/metrics`**. Each scrape decoded every account into 2 kB of
new memory, to add up seven totals, and `bench` scrapes throughout. A site that scrapes every 15 s pays less, so its gain is smaller than the benchmark's.
The second surprise was that each echoed receipt was first read as a tracker id of level 3, which formatted an error and threw it away.

## What was changed

1. **Running sums.** A read extends exact sums over the table's rows, a page at a time, and each later change of such a row adjusts them. They are in no snapshot,
   so a follower pays nothing. Sums in the snapshot would have cost every replica, and needed a migration. With this, a receipt is told by its first byte.
2. **Varints.** One of a single byte takes no call, and longer ones are coded as a word. Writing a whole word would be simpler, but would change bytes past the encoding's end, which `append` does not.
3. **Less garbage on the way to the ledger.** A member shard decodes each batch into the last one's memory, and reuses its keys and events. A long list reserves its room
   after 16 items. The outbox finds waiting usage by a table of 4 bytes a slot, where a map took about 60. Lots are summed in place.

No encoding or result changes.

## What each gained

The machine's load was 120 to 300, and equal runs in turn differed by half. So three builds ran at once on the same three cores, three times.
Each was one node with 133,000 peers at 4,000 a second, profiled for 30 s after 64 s. The cores were overloaded, and up to 5% were told to try again. No total was wrong.

| | before | with 1 | with 1, 2 and 3 |
| --- | --- | --- | --- |
| Garbage, MB | 1,171, 1,239, 1,399 | 795, 605, 533 | 601, 493, 524 |
| CPU sampled under `core`, s | 5.6, 7.0, 7.3 | 4.9, 6.2, 6.1 | 4.6, 5.4, 5.5 |
| All CPU sampled, s | 13.3, 16.0, 16.4 | 13.8, 15.5, 15.5 | 12.9, 14.8, 15.0 |
| µs an announce, as `bench` reports it | 137, 150, 155 | 137, 148, 151 | 136, 149, 152 |

So garbage fell by half, and `core` takes a fifth less. **The whole gained 3 to 9% by the profiles, and only 1 to 2% by `bench`.** That difference is not explained,
and needs a quiet machine. In the first turn the run before the profiled one stalled, and gave 323, 381 and 157 µs.

By itself, change 2 took a run of the torrent shard's `BenchmarkSnapshot`, with its loading, from 6.0, 6.0 and 5.2 s of CPU to 5.5, 5.2 and 4.7, side by side on one core.
`BenchmarkPreview` in turn showed only noise. The parts of change 3 were not measured apart.

## Not built

- **Sorting a batch for Pebble's memtable.** Its inserter starts from the top again whenever a key falls outside the last gap, so only neighbouring keys would gain.
- **Sparing followers the scorer's state.** Each replica decodes it to list a window's members, which is about 1% of its CPU. The seal would have to carry that list.
- **Passing a batch on as bytes.** The courier decodes and encodes each once more, which is now the largest source of garbage, at 6%.
- **A cheaper census.** It already averages 4,000 peers a second at any size, so its share falls as the rate rises.
