# A node that returns, and the two that went on

This adds to [restarts at full size](restarts-at-full-size.md). Unless it says otherwise, three nodes of 3 cores on one shared EPYC machine and one disk held `bench --largest-site 0.3`: 7.5 million peers on 1.5 million torrents, in 600 MB of snapshots. Announces came over kept connections.

## The problem

With 25 million peers a node returned in 23 to 27 s, where the target is 6. A profile of a return showed two causes.

**It loaded and replayed its own shards, although they were about to be replaced.** That was over half of its CPU. [The rule against that](restarts.md#loads) lets a replica load once its leader has continued its log.
But a leader had deferred appends for the follower when that died, and kept them. It sent them on its return, just ahead of the snapshot. The simulator's test of the rule passed all along. A log line in each load found it.

**Each byte was packed twice and unpacked three times.** The leader expanded its file and packed it with zstd, at about 150 MB/s. The node expanded that into memory, packed it into a file, and expanded it to load it.

## The log or the snapshots

| for three minutes at 50,000/s, with 25 million peers | the leader's log, from its disk | the snapshots' files |
| --- | --- | --- |
| Loading | 8 s of CPU | the same |
| Catching up | 9 million announces at 6.5 µs: 58 s of CPU, or 15 s on 4 cores | 6 s of CPU, and the entries since each snapshot |
| What must be built | An index of the log, reads beside its syncs, and minutes of it kept | One more kind of transfer |

These are scaled from this size, and were not run. The log wins only for an absence of under a million announces, and the tail that leaders keep in memory covers about that. So the earlier guess that only the log could reach 6 s was wrong.
The files are 2 GB, which take 16 s at 1 Gbit/s. On such a network neither way meets the target.

## What changed

- **A leader drops deferred entries once its log no longer continues them.** Dropping them whenever a follower is unreachable would also do, but would cost a briefly silent one a probe.
- **From feature level 6 on, a snapshot's file is sent as it lies.** The receiver checks it as it writes it under a temporary name, takes the history, and then renames it. A sender whose transfer fails checks its own file.
  The first version checked the file after it had arrived. On a starved node that could outlast the 30 s for which a stream may be silent, on every try.

| | before | after |
| --- | --- | --- |
| An empty node is rebuilt while all three share 2 cores, s | 9.0, 9.4, 10.8 | 5.7, 5.3, 5.3 |
| … the two senders' CPU, s | 9.2, 9.3, 10.8 | 4.5, 4.1, 3.9 |
| … the receiver's CPU, s | 6.6, 6.7, 7.6 | 5.0, 4.6, 4.5 |
| A node returns after about 35 s at 56,000/s, as the rate falls to 10,000: s | 3.3 | 2.2 |
| … its CPU, s, and the most resident, MiB | 7.9, 2,081 | 4.7, 1,150 |

The rebuild ran in turn without load, and shows the transfer alone. The return is one run of each, with both changes. A time limit cut off the check of totals after the second.
The dropped entries were timed alone only with 200,000 peers in one shard, once: 1.3 s became 0.8, and the shard's own load was skipped.
In proportion 25 million peers would return in 7 s on 3 cores, over loopback. That was not run.

A replica still loads its own snapshot if its log has a change of members since then. So a node that dies again within a minute of a return gains less.

## Trying to break a transfer

The fault simulator had only cut streams, with small snapshots. `snapshot_transfers_test.go` rebuilds a node of a real cluster under load, in virtual time, with snapshots of several chunks and at both levels.
Its connections are cut, stalled or silenced, or flip, lose or repeat bytes. Other tests kill either end, repeat whole transfers, damage the sender's file and fill the receiver's disk. `datadir` is given a file that is cut, flipped or repeated at every byte, and a power cut.

They found no fault. Of six that were planted they caught five, and the sixth, a staged file that was left behind, got a check of its own.
One limit came from reading. History is committed page by page, before the checksum at the end of its stream. So TLS alone guards it on the way, and a bit that flips in either node's memory would stay.

## Two live nodes, and a backup

| p99 in each 10 to 15 s, ms | |
| --- | --- |
| One node dead, 37,500/s | 36 with the election, 17, 19 |
| One node dead, 56,000/s | 96 with the election and a generator that was 57 ms behind, 25, 23 |
| A backup at 20,000/s, in two runs | 15, 15, and 8 to 15 afterwards |
| A backup at 10,000/s to the nodes' disk, on a busier host | 31, 43, and 17 afterwards |

So **the misses of the separate machines did not recur,** at a third of their size and without their tunnel. A node used 1.2 of its 3 cores at 37,500/s. In 20 s of traces no goroutine waited 9 ms for a processor, and no stop of the collector took 1 ms. What was long:

| | longest | |
| --- | --- | --- |
| A sync of the log, twice beside a step of [paced deletion](paced-deletion.md) | 31 ms | Left. Other programs shared the disk, so smaller steps could not be judged. |
| A turn of the announce port | 16 ms | Left |
| The directory's leader looked through every torrent for files of unknown privacy, every 10 s, under the lock that a command waits for, and announces behind that | 12 ms, so 40 at full size | The table now counts them, and there is no search while the count is zero. Its gain in p99 was not measured. |

During a backup about half of a node's CPU is zstd. S2 would take about a fifth of that, but needs a new format of backups. It would shorten a backup, and would not make its slices shorter, so it was not built.
