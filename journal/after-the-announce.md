# What an announce costs after it is acknowledged

**Superseded in part** by [archive-by-group](archive-by-group.md), for the write buffer and `levelZeroDepth`, and by [accounts-in-place](accounts-in-place.md), for how a usage changes an account.

## The problem

Windows, the ledger, Pebble and snapshots took a third of an announce's CPU, and made 70% of a node's garbage. The aim was 15 µs over three nodes, and a tenth of the garbage, with the same bits in every finding and verdict.

**The garbage fell by half, and the CPU only by a tenth.**

## The whole

Four clusters of three 2-core nodes ran side by side on a quiet EPYC machine, three times, with 500,000 peers, 15 s windows and 24,000 announces a second. The figures are from 30 s of each node's profile, over all nodes.
The later build has changes 1 to 4, and other work too, such as the lane, whose pauses count here. No total was wrong.

| µs an announce | 521483f7 | ffbac1d9 | 521483f7, 95% idle | ffbac1d9, 95% idle |
| --- | --- | --- | --- | --- |
| Ledger | 13.6, 12.6, 11.8 | 13.3, 12.9, 11.7 | 7.6, 7.4, 6.8 | 7.4, 7.6, 7.1 |
| Windows, scoring, outbox, ticks | 16.4, 15.3, 13.8 | 13.1, 13.2, 11.5 | 7.3, 6.6, 6.4 | 5.3, 5.4, 5.2 |
| Archive | 9.7, 9.0, 9.3 | 7.9, 7.6, 7.2 | 9.3, 9.0, 7.8 | 10.5, 8.0, 8.1 |
| Snapshots | 6.1, 5.0, 5.7 | 6.1, 5.1, 4.4 | 4.9, 4.3, 3.8 | 3.8, 3.1, 2.7 |
| Garbage of the first three, kB on each node | 2.1, 2.2, 2.4 | 1.0, 1.1, 1.0 | 0.9, 0.9, 0.9 | 0.5, 0.5, 0.5 |

The changes were not timed one by one on that machine. Each row is mostly one of them: the first is the ledger's buffers, the second the seal and the encoded findings, and the third is zstd.

## What was kept

1. **zstd only once history is cold.** While an archive is small, each compaction of flushed tables rewrites its last level, and that was compressed with zstd each time. Such a compaction now uses the fast compressor, which lasts until the archive has about 70 MB. Until then history is 20% larger: `benchmarks/disk -members 1500` adds 10.5 MB on its second day, where it added 8.7. A large archive was not measured again.
2. **Findings stay encoded** in the outbox and the inbox, in shared pages, and are decoded into memory that the last one used. Usage is gathered in two buffers in turn. The inbox's heap is written out, since `container/heap` allocates for each item, and it must still lie in memory as that package would have it, because snapshots have its order.
3. **The leader packs a window's priors** (level 6). Every replica used to decode the scorer's state to list the window's members, decode the priors, pick and pack them. Now it copies bytes, and encodes a small window at its seal, so that the claims need no copy. Recorded windows keep their format.
4. **A tick passes over quiet audits.** No load test showed this. In `simulate ordinary --audits`, ticks took 26% of all CPU, since each visited every open session, audit and trial. A buffer now knows its next deadline, and whatever changes it wakes it. A trial build advanced every quiet buffer anyway, and panicked at any change. It passed the torrent shard's tests and a simulation with outages.
5. **Pages of history and of the feed are encoded as they are read,** and the feed copies each account's own bytes. A decoded page took over a megabyte.

Every row that two simulated communities archive, with 470,000 and 95,000 rows, was compared with the earlier build's by checksum. The larger was compared after change 2, and the smaller after change 4. All were equal, as were those of a third with 120,000 rows after change 5.

## Longer stretches of seeding time, which were taken back

Stretches of seeding were three quarters of the archive's rows. By the idle mix's profile, one costs each replica roughly 3 µs in the ledger and 3 in Pebble. The guess was that gathering them for longer costs only lateness.
It also costs honest members verified time: what is reported when a peer leaves for good cannot be audited, and its draw lapses.

| a stretch is | rows in five days, 200 members | verified, of members who keep a torrent for three days |
| --- | --- | --- |
| 3 intervals, then 1/24 of the run's age, which stays | 45,192 | 96.6% |
| 3 intervals, then 1/8 | 28,700 | 95.0% |
| 3 intervals, then 1/2 | 12,293 | 91.3%, which fails its test |
| [3, 3 and 6 intervals, then 12, then 1/24](patches/longer-stretches.patch) | 20,946 | 95.9% |

The last is the best of the others, because the loss depends on a run's last stretch, and the rows on its first ones. It was built as a rule of level 6, and failed two tests of storage audits that had not been run with it.
A member that adds 200 torrents without data gained 15 days of verified time, where `TestALongRecordCoversOnlyDaysWithoutData` allows 14. And the known bug of the seeder with half of each torrent showed 51% for 57%.
Each has one seed, so both may be only new draws. That was not looked into. The rule would also show a seeder's time up to six hours late, and a benchmark of a few minutes never gets past its third stretch. So it was taken back.

## What failed

- **A larger first level,** of 256 MiB in place of 64, was in the build that was timed above. The guess was that it saves a level. But each snapshot flushes a small table, and every twelve of those rewrite that level. After 140 s of load, compactions took 2.8 s of a profile's 78, where they had taken 1.0 of about 85 in a younger cluster on another machine.
  So a trial wrote 126 MB under random keys, with all sizes divided by eight. With flushes of 100 and 320 kB, compactions wrote each byte 9.6 and 5.0 times at the default, and 23.8 and 8.2 times with the larger level. It was taken back, so the archive's row above holds only for a young cluster.
  Waiting for twice as many tables (`levelZeroDepth` 48) gave 6.3 and 3.8. It doubles the tables that a read opens, which was not timed, and is the next thing to try.
- **Decoding less of an account.** A usage now decodes only the totals that it changes, and allocates nothing. The ledger's CPU did not move. A usage with seeding time still needs the storage tally, and the rest is spread over cache misses in the index, the row, the encoding and the passkey's row.
- **[A sorted buffer before Pebble](patches/sorted-write-buffer.patch).** Random inserts into the memtable's skip list are a third of the archive's cost. Sorting 128 KiB first took them from 1.11 to 0.78 µs a row, and the sort took 0.28. That is a single run on a shared machine, with a warm cache.
- **Snapshots by size alone** were not built. They gained 5 µs in a prototype with a million peers, whose shards are near the least size for a snapshot. With 2 million peers at 100,000 announces a second, a shard already logs about its own size in the 20 s between two. With 25 million, it is due after an eighth of its size, and twice that would double the log that a restart applies. These are estimates.

## Found on the way

A member that has left without being asked for a piece counts as unproved in a window, unless its prior says otherwise. That prior was never fetched for it, and was there only if another window of the same page needed it. So which windows share a page can change the scorer's sample.
The packed seal first dropped those priors, and the checksums showed it. Level 6 now always reads them (`model.LeaversRecords`). That redrew the simulated communities, whose tests passed with no limit or seed changed.

## What users call

These are from three nodes on three shared cores, with 300 members and 22,000 verdicts. Each is the median of five calls, before and after change 5, in single runs.

| | before | after |
| --- | --- | --- |
| A member's totals | 0.9 ms | 0.8 ms |
| A page of 1,000 verdicts | 23 ms | 17 ms |
| The feed's first page | 17 ms | 14 ms |
| All 86,000 rows of the feed | 251 ms | 242 ms |

`replay --all` took 1.1 s there, a backup 0.9 s and a restore 0.9 s. A backtest of 414,000 lines on one processor took 11.2 and 8.8 s, where 521483f7 took 16.2 and 13.8, with the same output. That includes other work on the torrent shard. Large archives were not timed.

## What is left

The rest is spread thinly. Much of the ledger's and the scorer's time goes on decoding and encoding their state, so the next step is a form of an account, and of a swarm's scorer state, that is changed in place. Stretches could leave the memtable only by being ingested as whole tables.
