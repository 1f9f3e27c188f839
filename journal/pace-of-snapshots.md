# The pace of snapshots and compactions

## The problem

With 25 million peers and 50,000 announces a second, a node wrote all of its 2.7 to 2.9 GB every 40 s. That took 0.25 to 0.28 of its four cores, and 55 to 75 MB/s of its disk. Each save also ran flat out, on a machine that had about one core idle.
With one node dead, the mean wait inside a node was 15 ms while nothing ran in the background, and 21 ms while either survivor saved, which was four fifths of the time. Over 50 ms were 0.2% and 1.6%.

"The model" below is two live nodes of 2 cores with half of that size and rate, on a shared EPYC machine with one shared disk.

## What a save must cost

One shard's snapshot of the model was packed and written in each way, in single runs. The first row is from a profile.

| step | CPU, ns for each byte of state | size |
| --- | --- | --- |
| Encoding, most of it cache misses | about 1.1 | |
| S2, in blocks of 4 to 64 KiB | 1.2 | 0.67 to 0.69, and 0.76 once the peers have announced |
| MinLZ at its fastest | 1.1 | 0.66 |
| zstd at its fastest | 7.3 | 0.60 |
| A mask for zero bytes | not built | 0.98 |
| Writing, in uneven pieces of 48 kB | 0.8 to 1.0 for each byte written | |
| Writing, in aligned ones of 256 KiB | 0.5 to 0.6 | |
| Overwriting an old file | 0.3 | |
| Writing past the page cache | 0.2 | |

So a save that packs cannot cost much less than 2.7 ns a byte, and one that does not 1.7. In the model it cost 3.4. The gain had to come from fewer bytes.

## How much changes

Nearly every announce is another peer's, and a swarm has five. This is one shard of the model, by the times in its records. A sweep also changes every swarm's row.

| in the last | records | swarms | records in those swarms |
| --- | --- | --- | --- |
| 10 s | 2% | 10% | 12% |
| 40 s | 8% | 33% | 39% |
| 120 s | 24% | 69% | 77% |

## Options

| option | a node's cores at the peak | verdict |
| --- | --- | --- |
| As it was | 0.25 | |
| Only the changed swarms every 40 s, and all after three such files | 0.14, counted | Not built. A restart would read twice the bytes, and the disk would hold 2.4 GB more. It needs a new format, chains of files in transfers, backups and salvage, and a mark that no change may miss. |
| Only the changed records | about 0.06, guessed | Not built. It needs all of that for each record, and is little more than a second log. Only it would keep restarts short. |
| No compression | 0.14, counted | No. It takes 0.7 GB more of a disk that is planned at 6 GiB, and a returning node is sent a third more. |
| Reusing the last file, or writing past the cache | 0.02 less, counted | No. A file that is being sent must not be overwritten, and a restart reads from that cache. |
| **Whole chunks of 256 KiB** | 0.015 less, counted | Chosen. |
| A snapshot for each third of its size, not each eighth | 0.09, counted | No. Restarts would be longer at any load. |
| **24 MiB of state a second for the whole node** | 0.11 with the chunks, measured on a host that was a fifth slower | Chosen. |

The pace binds only where a node has over 1 GB of state, and takes over about 12,000 announces a second. Other sites save as often as before. A shard that has logged half of its size does not wait for the pace, which bounds the log above the peak.
On separate machines each shard was then saved every 123 s, and a node wrote 49 MB/s in all, where it had written 64 to 86.

**What it costs** at the peak, and less at lower rates:

- **A restart took 16 s, where 0.7.0 takes 7 to 9,** in one run on separate machines. It applies 60 s of the log on average, where it was 20. I had counted on 4 to 5 s more. A node that is sent snapshots has as much more to apply after them.
- The log took 1.7 GB of the disk, where it had taken 0.7 to 1.0, beside 2.4 of snapshots.
- Memory is as before, since entries past 128 MiB are released.

## Evenness

The lane lets every goroutine go first, but it gives a job each processor that Go finds idle. The kernel's threads and the disk's queue are not Go's. So a third as many bursts would still have spoilt more than one announce in a hundred.

In the model, each save drew one of three ways. The table has the periods of 100 ms outside windows and collections, in one run of 4 minutes.

| during | seconds | mean wait, median and 90th percentile of the periods, ms |
| --- | --- | --- |
| No save | 73 | 10.8, 15.0 |
| One at full speed | 8 | 11.7, 19.1 |
| Two, one of them at full speed | 5 | 16.5, 22.0 |
| One that rests while other goroutines wait (`yield.Spacer`) | 25 | 13.0, 35.0 |
| **One at a fixed rate** | 49 | 10.7, 16.9 |

The spacer hardly slowed a save (0.97 s for 0.70), and its row has a stall of the shared disk. A second run switched the rate on and off every 25 s, and other work on the disk drowned any difference: 6.1 and 6.0% took over 50 ms.

The rate was then timed by itself on a quiet machine, in three alternating runs of 24 s. Two live nodes of 2 cores took 42,000 announces a second for 3.5 million peers in two shards, and each was made to save one every 5 s. No total was wrong, and the cores waited 0.04 to 0.13 s for their host.

| | at full speed | at the rate |
| --- | --- | --- |
| A save, s | 0.7 | 2.8 |
| Median, ms | 13.4, 12.7, 13.4 | 14.0, 14.5, 14.2 |
| Over 50 ms after the first second, of a million | 334, 0, 55 | 0, 0, 35 |
| p99, ms | 145, 117, 138 | 164, 144, 157 |
| CPU for an announce, µs | 47, 44, 47 | 48, not noted, 48 |
| Resident, MiB | 1,173, 1,192, 1,255 | 1,024, not noted, 1,117 |

Each run began just after a restart, so its p99 is that of its first second, in which one run at the rate also refused 491 announces. **On nodes with half of their cores idle the rate gains nothing, and costs nearly a millisecond.**
It is kept for the separate machines, which have a tunnel beside the node and little to spare. Between windows a save had added 5.7 ms to the mean wait there, and taken the share over 50 ms from 0.2% to 1.6. It now adds 1.1 ms, and that share is 0.05% during saves and 0.6 between them. Those are single runs of builds that differ in more than this.

A save or a checksum now runs at 64 MiB/s. It runs at full speed while a follower, a split or a mend waits for any snapshot, or a log has twice its snapshot's size. A shard has a snapshot open for 3% of the time, as before, so splits and comparisons meet one no more often.
A rest in proportion to the work was set aside on paper: on full cores it would multiply a save that is already slow, where a rate adds nothing.

## The archive

This load writes 0.75 rows for each announce, nearly all of them stretches of seeding, and the archive grows by 230 MB a minute. That is because all of its runs are young, and many of its peers lapse. A run of some weeks writes one row in 48 announces.

The four member shards' tables fell due together, and their compactions of 90 to 100 MB took 2.2 s each. Compactions now write 8 MiB/s, and twice as fast for every six tables by which the flushed ones lie deeper than 24. That saves no CPU, and a read may open a few more tables meanwhile.

[A benchmark](patches/archive-at-the-peak.patch) wrote 15 million such rows with all of Pebble's sizes at a quarter, which stands for half an hour of the peak. These are single runs side by side, so trust the bytes.

| | bytes that compactions wrote, for each row of 72 | CPU, µs a row |
| --- | --- | --- |
| As it was | 181 | 3.6 |
| **A first level of 256 MiB, not 64** | 131 | 3.0 |
| Of 1 GiB | 123 | 3.0 |
| Levels that grow fourfold, not tenfold | 158 | 3.4 |
| Fivefold, with 256 MiB | 124 | 3.0 |
| Buffers of 16 MiB, with 256 MiB | 111 | 2.6 |
| Each kind of row in tables of its own | 209 | 4.9 |
| That, with 256 MiB | 306 | 6.3 |

Larger buffers were not taken, since four of them would fill the 64 MiB that all may have. On separate machines compactions, flushes and spills still take 0.17 of a core at this load. Fewer stretches would cut that, and nothing in Pebble's settings did.

## Garbage

Collections make the slowest moments, and three sources of garbage lay here. The shares are of all that a node of the model allocated before the changes.

| source | share | change | by itself |
| --- | --- | --- | --- |
| Pebble rounds a batch's memory up to a power of two | 5.5% | The spill gives it the memory | 8 MiB for 16, counted |
| Packed swarms had one spare page | 4.5% | Sixteen | 559 new pages in its test became under 20 |
| A sweep decoded each buffer into new memory | 4.0% | Into the one that announces use | 535 allocations in its test became under 40 |

## Wrong guesses

- That few peers change between two saves, so that writing only those would gain much. That holds for records, but a snapshot is made of swarms.
- That smaller blocks would keep S2's table in the first cache. They changed nothing.
- That the feed's pages, which are written in order, would be spared all rewriting in tables of their own. Compactions wrote more. Why was not traced.
- That a test of the order of urgency guards against starving. [It did not](bugs/L42-old-snapshot-starved-by-the-pace.md).
- That the replicas' checksums came all at once. Groups already take turns, and the hash costs only 0.7 ns a byte.

## What is left

Saves take a tenth of a core, half of it in S2. The pace trades that against restarts, and only writing the changed records would gain both.
