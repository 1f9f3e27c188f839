# A buffer for each group before Pebble

## The problem

After 150 s at 80,000 announces a second, the archive took 17 µs of each announce over three nodes: 12.7 in compactions, 2.5 in the memtable's skip list and 1.6 in flushes. It grew with the archive.
A node's writes were recorded for 4.4 million announces, with 600,000 peers and 15 s windows.

| kind of row | rows | MB | key begins with |
| --- | --- | --- | --- |
| Stretches of seeding | 1,078,000 | 43 | the member |
| Recorded windows | 171,000 | 61 | the day and the torrent |
| Packs of verdicts | 61,000 | 12 | the member |
| The feed's events | 11,000 | 33 | a position |
| Bills | 12,000 | 10 | a date |

So an announce causes only 0.3 rows and 36 bytes. The cost was in rewriting them. All groups shared one memtable, and each of the 16 groups' snapshots flushed it. Each such table spanned all keys, and every twelve of them rewrote the whole next level.

## What was built

Each group gathers its writes in a buffer of its own, and reads search that too. At 8 MiB, or at the group's own snapshot, the buffer is sorted and goes to Pebble as one batch with the mark.
Pebble flushes a batch of over half a memtable without inserting it anywhere, so memtables were made small. Tables end at each group's last key, so a group's compaction rewrites only its own part of the next level.
The format is the same. In one trial, release 450a7c56 read, extended and compacted such an archive, and this build then read it again.

The recording was replayed ten times under new keys, with snapshots as rare for each row as at about 100,000 announces a second. These are single runs on shared cores, where equal code took 56 and 89 s, so trust the bytes. About 9 s of each are the replay's own.

| | MB that compactions wrote | CPU, s | MB on disk | a member's history: median and p99, ms |
| --- | --- | --- | --- | --- |
| Before | 5,195 | 152 | 827 | 0.2, 2.6 |
| Buffers, and tables by group | 1,618, 1,569 | 56, 89 | 888, 945 | 0.3, 0.9 and 0.5, 1.5 |
| And zstd at level 1, not 3 | 1,458 | 81 | 941 | 0.6, 7.2 |
| **And `levelZeroDepth` 48, not 24** | 931, 906 | 45, 48 | 1,012, 1,021 | 0.2, 0.6 and 0.3, 1.2 |
| That, with a first level of 256 MiB | 904 | 44 | 1,014 | 0.1, 0.5 |
| That at 64 MiB, with events and bills in tables apart | 876 | 44 | 1,024 | 0.2, 0.5 |

The last two gained nothing, and were not kept. On a quiet machine, in [a cluster that was too young for many compactions](accounts-in-place.md#the-whole), the archive went from 6.1 and 5.0 µs to 3.4 and 3.3.

## What it costs

- **Disk.** At that size the archive is a fifth larger, since less of it has been through zstd. We expect that to shrink as the last level fills, but no archive over 1 GB was measured.
  `benchmarks/disk -members 4000 -days 3` added 26.1, 27.8 and 24.3 MB before, and 27.6, 28.1 and 23.5 after.
- **Memory.** Each buffer is spilled at 8 MiB, or at 1 MiB once all together have 64. Its machine waits only at 64.
- **After a crash** a group's history on disk is as old as its own last snapshot, where another group's used to flush it too. Its log has the rest.
- A read that finds over 1,024 buffered rows in its range starts a spill in the background, and an export spills first. A bridge that reads totals by torrent on a very busy site would thus lose some of the gain. That was not measured.
- At first such a read, or one that met a buffered delete, spilled the buffer itself, after waiting for any spill in the lane. A shard's announces then waited too, for the lane and for Pebble's disk.
  A read now lays the buffer's deletes over Pebble's rows, and takes its puts 1,024 at a time. Only a backup of the directory still spills on a machine's own goroutine, as does a buffer of 64 MiB.
- Part of the gain in a short run is work that is put off: the first compaction now comes after 24 spills of a group.

Importing 1.9 GB into an empty archive took 17 s, where it took 61, in single runs on a shared disk. A transfer no longer writes its unchanged mark with each page, which made all its tables overlap.

## A huge row beside a small one

In a storm of 200,000 peers, reading one shelved row took 26 to 60 ms. A seek opens the block after its key in every table, and that can be 15 MB of the storm's window.
Blocks now record the kinds of their rows, a read passes over the others, and a huge value begins a block. A test counts the bytes that such a read opens. The storm was not run again.

## Set aside on paper

- **Append-only files with tiered merges** would rewrite each byte about three times, however large the archive. But they need their own manifest, range deletes, checks for damage and a new format, for at most the 1 to 2 µs that compactions still take.
- **Stretches in packs,** like verdicts, would remove three quarters of the rows. A member's time on one torrent would then need a scan of all its history.
- **Ingesting tables** takes about four syncs where a flush takes three, and a large batch already skips the skip list.
- **Separating values** needs a newer format of Pebble's, and most rows are nearly all key.

## Wrong guesses

- [A sorted buffer was tried before](after-the-announce.md#what-failed), and gained 6%. It held 128 KiB and fed the shared memtable, so it saved a few cache misses and no compaction. The gain is in how seldom a group's keys are flushed, and hardly in their order.
- zstd took a third of compactions' time, so its level looked important. Once the last level is seldom rewritten, level 1 changes neither the size nor, visibly, the time.
