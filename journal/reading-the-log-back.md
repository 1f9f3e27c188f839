# Reading the log back

## Problem

[Release 0.7.0 takes applied entries out of memory](restarts.md) once a node holds 128 MiB of them, and never read them again. Three parts still took memory for the whole log: mending ([J1](bugs/J01-mended-log-drops-released-entries.md)), reclaiming ([J26](bugs/J26-moved-replica-pins-the-log.md)) and catching up ([J59](bugs/J59-split-beside-released-entries.md)).

## Options

| option | verdict |
| --- | --- |
| Release nothing | Not built. Entries held 880 MiB at 25 million peers. |
| Mend each of the three: mark the groups, clear at a move, allow a snapshot before a split | Not built. The next user of the entries would make the same mistake, and a mend would still destroy sound entries. |
| Find an entry by reading whole frames, which have checksums | Not built. A frame has all groups' entries, so a follower of 48 shards would read the log 48 times. |
| **An index of records in memory, and one reader** | Built. |

The earlier note refused a reader since "it needs an index, a checksum for each entry, and reads on the path of a sync". Each turned out small.

- The index has 32 bytes for each record with entries, where an entry took 160 and its data. It is rebuilt at a start, so no format changed.
- The checksum is in the index, one CRC-32C of each record as it is written. With the index, `BenchmarkWrite` in memory went from 10.3 to 10.8 µs for a frame of four entries of 700 bytes, and from 14.2 to 15.7 µs at 3,500 bytes. Those are medians of three alternating runs on an idle machine, and the slowest were 11.2 and 11.4, and 15.2 and 16.7.
- A read for a follower takes the log's lock only to look up its places. Only the copy that frees old files reads on the path of a sync, at most 256 records in a frame, and only while the log is three times what is live.

## How Raft gets them

Raft asks for entries within a turn, which may not block. A leader therefore reads 1 MiB ahead of each follower that is in the released part, and its storage answers with no entries until they are there. Raft then sends an empty append, and asks again at the answer.

- Answering "compacted" would have had Raft ask for a snapshot, with no way to tell that request from a real one.
- A window holds entries until they are acknowledged, and not only until they are sent. The Host drops some repeated appends on purpose, and each would otherwise have cost another read.
- A read waits for the node's own sync. A leader applies, and so releases, entries that its disk may not have yet.
- The first version read once in a tick. In the simulator, whose reads are tiny, a follower then gained ten entries a second, and `TestANodeThatAwaitsSnapshotsStandsInForOneThatDies` failed with a wait of 3.9 s. Each read and each acknowledgement now starts the next.

## What is kept for a follower

A leader kept up to 64 MiB behind its snapshot in memory for each group's slow follower, and 16 MiB for an absent one. That tail now lies on the disk, and may be as large as the snapshot, which is what the follower would be sent instead. It goes when nobody needs it, or after 15 minutes, since entries hold addresses. Only the leader keeps it, so a change of leader during an absence still costs snapshots.

A leader's log can so be longer by the size of its snapshots while a node is away. A leader that restarts meanwhile reads that part, and discards it at once. Neither was measured at full size.

That limit made a return slower, and [is now an eighth](the-log-or-a-snapshot.md) for an absent follower.
