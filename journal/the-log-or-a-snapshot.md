# The log or a snapshot

This adds to [a node that returns](a-returning-node.md) and [reading the log back](reading-the-log-back.md).

## The problem

With 25 million peers and 50,000 announces a second, a node of 0.7.0 that returned after ten minutes was current in about 120 s. The target is 30. On three machines of 4 cores, 4c785405 took 44 s in one run.

| second | the node that returned | the two others |
| --- | --- | --- |
| 0 to 6 | 1.1 to 2.2 cores busy. It waited for the first snapshots. | Saved each shard anew, one at a time |
| 6 to 26 | 3.5 cores. Half of the torrent shards were current at 19 s, and the last at 26. | Went on saving, with 0.4 to 0.7 cores idle |
| 26 to 44 | 3 cores, for a trickle of history. Three member shards were the tail. | Packed history with zstd, with 0.3 cores idle |

## The limit of each way

These are CPU seconds for ten minutes. The first column is scaled from three tenths of the size, and the second is from profiles at full size.

| | the log | snapshots |
| --- | --- | --- |
| Bytes | about 4 GB of entries | 2 GB of files, 2 GB of history, and the entries since each file |
| Loading | 11 | 11 |
| Receiving | about 40 | 9 for the files, and 16 to 25 for history |
| Applying | 30 million announces at 5.5 µs: 165 | 16 |
| On the 3.3 cores that the network leaves | over 60 s | 16 to 19 s |

So a byte of entries costs what 8 to 14 bytes of a snapshot cost to send. Yet a leader kept a whole snapshot's size of entries for an absent follower, which is about seven minutes at the peak.
At three tenths of the size, on 2 cores, a return through the log after 200 s took 14.0 s. The same node with its disk wiped took 4.4 s. These were single runs.

## What changed

1. **An absent follower is kept an eighth of a snapshot's size,** or 16 MiB.
2. **A leader sends the snapshot that it has.** Raft only needs that to list the recipient. The leader had asked for the newest members, and the end of a suspension is a change of members, so every return after 30 s had each shard saved anew.
3. **A new member is listed early.** The leader adds it to the learners of the snapshot's note, and the entry that adds it then changes nothing. That takes feature level 7, and has three guards:
   - Not across a split, whose child takes its members from the parent's.
   - Not for the roster or the directory, on which a node acts while it has no replica. The fault simulator found the directory going back to its founding in the tenth seed.
   - A learner gets its vote only once it has that entry. Until then it may take itself for removed after a restart.
4. **A snapshot that a quarter of its size has followed is renewed,** while the others are sent. With nothing else to send the leader waits 4 s, and not at all if a commit may need the follower.
5. **Each kind of group has two streams of its own.** The directory had sometimes come last, and the member shards nearly always.
6. **History goes in S2** at level 7. It is 9 to 25% larger on the wire.
7. **A long history becomes tables on the receiver,** which Pebble takes as they are. Through memtables, all groups shared one flushing goroutine, and 900 MB left 650 tables, which is enough to set off compactions.

## What each gains

Unless it says otherwise, a row has three alternating runs of a change and its parent on an idle EPYC machine, whose CPUs waited at most 0.2 s for their host. Clusters had nodes of 2 cores, data in memory, and exact totals.

| change | case | before | after |
| --- | --- | --- | --- |
| 1 and 2 | Full size on separate machines, some eight minutes away, one run each | 44 s | 41 s; torrent shards at 19 s, not 26 |
| 2 | 7.5 million peers that have just joined, 30,000 a second | 7.3, 3.8, 3.9 s | **13.6, 14.3, 12.7 s** |
| 3 | The same, with an empty disk | 7.6, 3.6, 4.0 s | **13.7, 14.2, 14.3 s** |
| 4 | 5 million peers that have just joined, on a shared machine with 0.3% stolen | 6.4, 6.5, 6.0 s | 2.5, 2.5, 3.2 s; one run before all changes took 2.7 |
| 5 | As for 3, which has hardly any history | 17.7, 14.2, 13.3 s | 14.2, 13.2, 14.7 s |
| 6 | `BenchmarkWriteHistory` | 260, 271, 260 ms | 112, 115, 110 ms |
| 7 | `BenchmarkImport` on 4 cores | 4.66, 4.59, 4.46 s | 0.86, 0.89, 0.95 s |
| 7 | Its CPU | 9.4, 8.1, 7.9 s | 3.2, 3.2, 3.3 s |
| 7 | An empty disk beside 440 MB of history, on a shared machine, two runs | 9.8, 8.5 s | 5.2, 5.7 s |

Changes 2 and 3 by themselves lost wherever the leaders had cores to spare and the logs were long, which is why there is change 4. Change 3 has shown no gain by itself, and neither has change 5. Change 1 was not timed alone.

With all but change 4, **a return after ten minutes at full size took 31 s,** in one run. The node's cores were full throughout. In its first 25 s it spent 15.7 s of CPU on history, 15.6 on entries, 11.1 on loading and 8.5 on receiving files.
Change 4 should take some of the entries away. An empty disk beside 5.2 GB of history took 124 s, while one sender's host stole up to a core from it. The receiver had over a core idle for most of that time.

## What stands in the way

- **History is sent row by row.** A busy sender can spare about a quarter of a core for it, and must also pass over the older rows in each block. Sending tables as they lie would cost neither side much, but they mix old rows with new ones and with deletions. The load generator's young peers write 36 times the history of a settled site.
- **A node takes announces after a minute, current or not.** During that empty disk's refill p99 was 7.5 s. The new node's own announces took 44 to 110 ms on average, and the starved sender fell behind with its member shards. The cause was not found.
  One lead is that a stream counts as late after 5 s, and leaves the background lane after 28.
- **Bytes do not always measure a log's cost.** After a pause of 25 minutes, 7 million peers expired in a few small entries. An empty node that began before those took 22 s and more, where it later took 5 to 10. A restart has the same weakness.
- Tables that land in Pebble's last level keep their quick compression until a compaction rewrites them. That was not measured.

## What failed, and wrong guesses

- Batches of 4 MiB, which Pebble puts into no memtable, saved a fifth of an import's CPU and hardly any of its time.
- I took the new saves for the whole of the 120 s, since they set the pace in a small model. They were worth 3 s of 44. The model's windows were not due, so it had no history.
- I took an old snapshot to be always the cheaper, having timed only short logs.
