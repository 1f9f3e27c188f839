# Ten million records on two cores

This follows [cold records](cold-records.md), after which a node held 1.3 to 1.9 GiB, restarted in 5.5 to 7.4 s, and had a p99 of 102 ms during a backup.
Unless stated, figures are from profiles of one real node of 2 cores at 20,000 announces a second with 15 s windows, on a busy EPYC (family 25).

## Where the memory was

We expected the records. But the live heap was only 860 MB of 1.8 GiB resident, and the 8 million cold records had 76 of those.

| live, MB | before | after | |
| --- | --- | --- | --- |
| Live peers, their counters and lists | 270 | 250 | |
| Raft log | 120 to 170 | 70 to 90 | A snapshot every 20 s |
| Swarms, their buffers, claims and tombstones | 150 | 125 | |
| Ledger | 93 | 106 | |
| Cold index | 76 | 36 | 4 bytes a record |
| Directory | 61 | 48 | Its index grows by a quarter |

The rest was 130 MB of program, Pebble and the runtime's tables, and 800 MB of garbage and of free spans that the last burst of garbage had needed.

## The cold index

| option | bytes a record | verdict |
| --- | --- | --- |
| One open-addressed table of tags and offsets | 9.5 | What we had. Filling it was a quarter of a restore, and growing it stalled the shard. |
| A Bloom filter for each page, sliced by bit | 3, calculated | Not built. A search reads every filter, so it would take 1 µs now and 10 at tenfold size. |
| Sorted runs of pages with a filter each | 2, calculated | Not built. Sorting a run stalls the shard for 3 to 15 ms. |
| **2,048 queues of a tag and a page number** | 4.5 | Chosen. Records come and go in order, so nothing is ever hashed again. |

The price is that finding a record reads its whole page, 64 KiB for 4. That happens only for a replay, or a peer id that returns after hours.

## A shorter log

The log is both memory and most of a restart: applying it took 3.8 s of processor time, against 3.0 for the snapshots.

| option | verdict |
| --- | --- |
| Drop applied entries from memory, and keep them on disk | Not built. A restart would apply as many, and a node that was down for seconds would need every snapshot sent. |
| Incremental snapshots, which refer to durable cold pages | Not built. A page would become a second kind of file that can be damaged, sent and pruned. |
| Cold pages in the archive | Not built. A replica may run without its older history, and Apply needs these. |
| **Make whole snapshots cheap, and take them three times as often, in turn** | Chosen. Compression was 70% of one. |

| one aged shard, 38 MiB | MiB | writing, ms | reading, ms |
| --- | --- | --- | --- |
| zstd, fastest | 21 | 219 | 33 |
| The same without entropy coding | 21 | 109 | 21 |
| The same with a window of 64 KiB | 21 | 220 | 27 |
| **S2** | 24 | 57 | 19 |

Half of reading a snapshot had been `io.ReadAll` growing its buffer, so the new file ends with its length. At the usual 1,100 announces a second the least log between two
snapshots is unchanged. A lower one would shorten a restart, but by calculation write 260 GB a day.

A leader now keeps 16 MiB of log for a follower that is down, or each restart would have cost many snapshots. More frequent snapshots would also have met a backup about half the time, and a second freeze made a shard copy all its records at once. A swarm now serves two.

## Marking

A profile of the collector put half its time on one load: the mark bits at the end of a small object's span, a cache miss for each pointer. Pointers into a large array do not pay it.
With swarms allocated 256 at a time, `BenchmarkCollection` took 57 and 73 ms, against 121 and 108 beside it. A real node's mark fell less, from about 130 ms to 100.
State outside Go's heap was not built: the peers were already in arrays that the collector does not scan, and mapped pages are as resident as any.

## When to collect

Each row is one node of the same cluster, for 30 s.

| | resident, MiB | collections | their processor time |
| --- | --- | --- | --- |
| Every 3 s, as before | 1,200 to 1,590 | 9 or 10 | 1.2 s |
| Go's memory limit, 200 MiB above the live heap | 970 to 1,020 | 143 | 20 s, and 2.5% of announces refused |
| **Between the beats too, after 112 MiB of garbage** | 1,110 to 1,220 | 20 | 3.1 s |
| That, and a limit 400 MiB above | 1,080 to 1,150 | 21 | 2.9 s |

The limit alone met the aim and ruined the node. It counts the unused parts of spans against the room, and starts at seven tenths of what is left, so it collected every 23 MB.
As a second measure it saved 3%, which is not worth being one burst away from that. Commit `4a8be4d` has the first.

On a quiet machine two clusters then ran side by side. Collecting between the beats did not raise p99, which we had feared.

| | every 3 s | between the beats too |
| --- | --- | --- |
| Resident in four runs after the churn, MiB | 1,648, 1,405, 1,231, 1,292 | 1,179, 1,117, 1,105, 1,129 |
| Their p99, ms; the last two beside a backup | 165, 31, 26, 57 | 102, 23, 30, 90 |
| Four runs beside a tenfold import | 60, 228, 38, 26 | 75, 54, 42, 25 |
| Restart until replicated at 1,100 a second | 3.4 s | 3.5 s |

## Backups and imports

The slow run of each backup was the one that copied history. A background job rests 1 ms after each slice of 0.4, but history comes in blocks that take 1.5 ms, so it had over half
a core. An import's parser runs ahead on goroutines of its own, and had as much. Both now rest four times as long as they worked, while anything else waits. A node also encodes one shard at a time for every four cores, and not four at once.

We expected that to cost time only at the peak. But on two cores the goroutine that reads a backup counts as one that waits, so a backup of a calm node went from 17 s, with four shards at once, to 42.
Leaving out entropy coding for the states took it to 33, for 5% more bytes. All three were on a busy machine.

## The other interfaces

Each route was timed three times on the aged cluster. The worst was the list of closed circles, at 1.0 to 1.5 s, which decoded all 400,000 accounts. Each row now remembers that its circle is open, and it takes 26 to 36 ms.

## What is left

The first window after the churn is slow because it finalizes the churn's claims, twice the usual number, on cores that are already three quarters busy.

The benchmark has no old witness sessions. In `go run ./benchmarks/disk -members 5000`, those of two days scale to 280 MiB of heap at 400,000 members. They are the next thing to move to pages.
