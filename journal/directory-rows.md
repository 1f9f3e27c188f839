# The directory's rows, imports and scrapes

## Rows

Every node has every torrent, and 5 million took 476 MiB: 88 bytes for a row, and 12 in the index. Neither held a pointer.

| option | MiB | verdict |
| --- | --- | --- |
| As it was | 476 | |
| **Rows of 48 bytes, with a second table for any that does not fit** | 287, measured | Chosen |
| Also index slots of 4 bytes | 258, calculated | No. Growing the index would have to read every row, under the lock that announces wait for. |
| Rows of 40 bytes, without padding and revision | 249, calculated | No. Every hybrid and every edited torrent would take 128. |
| The table as its own index | | No. It would save a miss, but rows are listed and named by their order of arrival. |

A row fits if unpacking it gives the same struct, so no range is checked twice and a new field cannot be lost. Commands still change a `*Torrent`, which is a copy that is stored when the command ends. Snapshots did not change.

A lookup misses the cache in the index and then in the table, for the member and for the torrent. The two are now made side by side. `BenchmarkAuthorize` took 2.3 µs at the largest site's size on a busy Xeon. The old order was not timed beside it.

## Imports

Each chunk of 2,500 rows had a check and a commit, one after the other, and each took two round trips.

| option | verdict |
| --- | --- |
| Larger chunks | No. Announces wait while one is applied. |
| Several requests at once | No. A later one needs the first one's ticket, and the members before their peers. |
| **Up to 16 chunks of a request under way, 4 ms apart** | Chosen. The first opens the import and the last closes it, so those go alone. A request that names a member or hash twice goes in order. |

Importing 2 million torrents into nodes 30 ms apart took 48 s, against 97 s. These are single runs, with all three nodes, the command and the delaying links on three shared cores. With 1 ms between the nodes, 120,000 lines took 1.9 s and 2.0 s. That would be 32 s for 2 million, so most of what is left there is CPU.
In virtual time a request of 12 chunks takes 4 round trips, where it took 24.

Chunks that overlap can reach the log out of order after a change of leader. Their rows are then listed in that order.

## Scrapes

These are single runs of 4 s on the same cores, with 1 ms between the nodes. CPU is for all three, above what they use when idle. Nothing was changed for scrapes, and the gain is from reads that confirm themselves.

| torrents in a scrape | scrapes a second | before: p99 in ms, µs each | now |
| --- | --- | --- | --- |
| 1 | 2,000 | 11, 487 | 10, 317 |
| 10 | 500 | 10, 1,789 | 13, 1,239 |
| 60 | 500 | 22, 2,343 | 13, 1,514 |
| 100 | 100 | 15, 4,201 | 11, 1,253 |

The cost is for each shard that is asked, and mostly wake-ups. If scrapes ever matter, they should wait for the beat as announces do.
