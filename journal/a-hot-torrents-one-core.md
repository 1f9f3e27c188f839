# A hot torrent is bound by one core

This goes on from [a-hot-torrent-traced.md](a-hot-torrent-traced.md), which blamed the listing and encoding of a storm's window, since those could not pause. **That guess was wrong, and 60,000 announces a second on one torrent are still missed.**

## The measurement

Three nodes of 4 cores took 66,700 announces a second over kept connections, of which nine tenths were for one torrent of 200,000 peers. Windows and the interval lasted 15 s. Two builds with [probes](patches/probes-of-an-announce.patch) ran side by side on a quiet EPYC machine, and changed cores in each of three rounds. The second has the changes below and [the share of the beat](a-share-of-the-beat.md). Figures are for the second 30 s, and totals were exact. The cores waited 28, 6 and 13 s for the host.

| | before | after |
| --- | --- | --- |
| **Seconds of 30 for which the leaders' long jobs ran,** nearly all of them the storm's | 25.3, 25.2, 26.1 | 25.9, 25.5, 26.3 |
| Of those, cuts, results, fragments and reading shelved rows | 0.6, 0.5, 0.6 | 0.7, 0.4, 0.5 |
| The longest job, ms | 105, 39, 54 | 53, 52, 29 |
| The longest wait behind other jobs, ms | 191, 280, 271 | 215, 248, 108 |
| The storm's p99 of acknowledged announces, ms | 177, 237, 172 | 189, 179, under 120 |
| Told to try again, of 1.8 million | 21,000, 65,000, 51,000 | 71,000, 36,000, 7,000 |
| The other torrents' p99, ms | 69, 69, 61 | 75, 45, 41 |
| Syncs a second on each node | 180, 179, 181 | 143, 136, 137 |

The shard's leader applies announces for 85% of the time, at 14 µs each. The long waits are no stalls: no job is near their length. They are a queue that grows whenever a collection or the scoring beside it makes each announce a fifth slower. A p99 of 50 ms needs that job at about two thirds, which is 42,000 to 46,000 a second, as measured before.

The profile of those 14 µs is flat, and mostly cache misses:

| part | share |
| --- | --- |
| The reply's list | 20% |
| Drawing more neighbours for stalled leechers | 16% |
| The preview | 14% |
| Counting, queueing the usage, and the rest of the record | 50% |

Only the reply could move to another core, since followers do not build it. That needs the storm's rings and contacts to be readable beside the machine, and would bring the job to 68%. It was not built. Followers spend the other four fifths in their lane, and were up to 0.5 s behind.

## What changed all the same

- **A storm's priors are packed by the leader,** like any window's. Above 65,536 members they went as a plain list, and every replica decoded and sorted that, and decoded the scorer's state to choose from it. The limit is now on the packed bytes. By itself, in `BenchmarkStormWindow`, a follower's work for a window fell from 771, 694 and 613 ms to 240, 225 and 224, and the leader's from 2,590, 2,590 and 2,640 to 2,440, 2,120 and 2,430. The log grew from 41.1 MB to 41.7. The builds ran side by side on a shared machine.
- **Listing and encoding a window of over 2 MiB run on a thread of their own,** as its scoring did, through `fsm.RunLong`. They held a processor for slices of 20 ms, half a second in all for each window. Pauses would have had to reach the scorer's decoder and two sorts.
- Its result now arrives over seconds, so its findings leave as they come. None was shelved and read back.

The first form of `RunLong` did nothing, since the guard around a shard's archive did not pass it on. The test that counts its calls showed that.
