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
