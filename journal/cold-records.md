# Cold records, and one hot torrent

This follows [memory after three days](steady-memory.md), which could change only the form in memory. Feature level 2 allowed a new snapshot too. [Ten million records](aged-state.md) goes on from here.
Unless stated, the figures are from a busy 32-core AMD EPYC machine.

## Problem

A peer that has ended is kept for three days, so that its replays count nothing. With 9.4 million records a node held 3.4 GiB, and a backup
raised p99 to 530 ms. The aim is 1 GiB, and few pointers, since the collector's marking sets the tail under TLS.

## Where ended peers live

| option | verdict |
| --- | --- |
| Forget the ones that stopped without bytes | Tried, and wrong. Some clients resume with `stopped`, and a forgotten key looks like a restart. |
| Encoded records in an arena | Built, for live peers. It removes the pointers, but every record still takes memory. |
| Put them in the archive | Every new peer id would need a lookup on disk from the shard's loop. Not built. |
| **A log of pages in an unnamed file, with an index in memory** | Chosen. About ten bytes of memory for a record. |

The way round the bottleneck is that such a record is almost never read and never changed. So pages are written once, expire from the front, and
go into a snapshot as they are. The file is never synced, and a restart fills a new one from the snapshots, so it adds no
new way to lose data. Its pages take the operating system's cache, which resident memory does not show.

| | before | after |
| --- | --- | --- |
| CPU for one collection with 2 million peers | 121 ms | 68 ms |
| One aged shard's snapshot | | 38 MiB, written in 55 ms and restored in 152 ms |
| Live heap of a single node with 10 million records | 963 MB at the first try | 710 MB |

Of those 963 MB the live peers were only 164, and the cold index 76. The Raft log was 278, because a
shard waits for a log in proportion to its snapshot, and the snapshots had grown. Now a shard that has had no snapshot for a minute takes one at an eighth of that.

A backup freezes a shard on its loop and encodes it elsewhere, in pieces. The pieces are still gathered before they are sent, and a restore still reads a whole snapshot.

## Whole nodes

Release `36a7eba` and commit `ab839fe` ran side by side on one otherwise idle EPYC (family 25), each as three nodes of 2 cores with 15 s windows. `bench --restarts 4` left 10 million
records, and 20 s at 20,000/s followed at once. Then each node was killed and started in turn. The newer cluster's run was cut off by a time limit, so it had less rest before that, and its totals were not read.

| | target | `36a7eba` | `ab839fe` |
| --- | --- | --- | --- |
| Restart until replicated | 5 s | 9.8, 10.6, 9.0 s | 7.4, 7.1, 5.5 s |
| Resident before the restart | 1 GiB | 3.7 GiB | 1.7, 1.9, 1.3 GiB |
| Restarting 2 million clients | | 34 to 41 s | 44 to 55 s |
| p99 at 20,000/s, in one run | 50 ms | 128 ms | 258 ms, and 0.13% told to try again |

Memory and restart are better and still miss. Churn costs more than it did. In an earlier run with longer stages (`benchmarks/run.sh aged`, commit `e42be7b`, with other benchmarks on the machine)
p99 was 42 to 63 ms, and 102 ms during a backup, and the totals were exact. Its one restart took 18.9 s, which did not recur and is not explained.

## One torrent of 200,000 peers

    go test ./internal/core/torrent -run - -bench HotTorrent

| on the leader | before | fetching the drawn peers in passes | **an array of contacts for each crowded swarm** |
| --- | --- | --- | --- |
| An announce with a random list | 13.3 µs | 9.1 µs | 7.1 µs |
| The same with fixed neighbours | 17.4 µs | no gain | 11.7 µs |

The cost was cache misses, several for each peer listed. Sealing a window fell from 122 to 147 ms to 4 or 5, by handing over the claims' pages without a copy and looking up priors later.
The slowest announce still takes 12 to 62 ms, when an array grows.

**The target is missed**, which was 70% of the rate with spread traffic. Lists are now a third of an announce's time on the leader's loop. As much again goes to
keeping each peer's [fixed neighbours](storm-neighbours.md), which every replica must do, and which moving the lists off the loop would not save. That is where to look next, and then
at the member shards, which spend more than a third as much as the torrent shards.

## What a member's quota costs

A member has records for 400,000 peer ids besides its first on each torrent, split evenly over the torrent shards. Other members can take up an eighth of that at most.
From three quarters of a shard's share on, the records of its ended clients are forgotten to make room. New clients lose nothing by that, for up to 65,536 restarts on one torrent in six days.
About the last 250 that had not stopped lose nothing either. Any other forgotten client that returns counts from the next `tracker id` or ticket that it brings back, and is refused if it sends `seq`. Once live clients fill the share, a further one is refused.
