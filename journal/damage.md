# Damage costs only the part that it touched

## The problem

A node knew two kinds of failure, damage and exit, and six packages decided which was which. Three faults came from that, each
reproduced by a test before it was mended.

- Any refusal of a snapshot counted as damage. An older binary started on a newer one's disks gave up all three replicas of every shard.
- Pebble reports corruption but only returns `EIO`. An unreadable sector ended the scrub in silence, and a leader failed 118 sends in 30 s and kept leading.
- One bad archive block cost the node its whole store, log and votes included. Old blocks are read when another node is rebuilt, which is
  just when that vote is one of two. Six spoilt bytes left all five groups without a leader.

## What is damage

`disk.Classify` and `disk.Rereading` now decide: a failed checksum, a missing or short file, or a read that fails three times. Everything else stops the node.
`disk.ReadPacked` reads a file a second time when its contents do not parse, and calls it damaged only if the checksum fails too.
Streams never give `ErrDamaged`, so the code that had to take that label off them again is gone.

Pebble's `OPTIONS` file has no checksum, so a flipped bit in it would look like an unknown format and stop the node at every start. It is deleted before each open.
Pebble also opens without complaint when the end of its manifest or its whole directory is gone. The mark in each snapshot's header catches that.

## Keeping the vote

A machine only writes to its archive while it applies, so a replica can go on without its history. The question was how to get the history back.
Only the last option was built; the others were set aside on paper.

| option | why not |
| --- | --- |
| Cut the bad range out of the running Pebble | Excising reads the tables that it splits, and compactions keep meeting the bad block. |
| One Pebble for each group | A new format, and eighteen sets of memtables. |
| Drop writes until an ordinary transfer has caught up | Under load it never has, so the last round must pause the apply loop. The first release cannot serve an incremental history. |
| Ask the leader for a snapshot | Raft sends none to a follower whose log is complete. |
| Start a new archive with a *gap* up to the snapshot's mark, and fill that while the machine writes on | Chosen. |

The one hard part of filling is a key that the machine has deleted since the source began to send. Deletes are journalled already, so each page is
filtered against the journal under the lock that orders commits. The gap is stored in the mark's own value, so it is atomic with every
commit, and the previous release refuses such an archive instead of serving it with a hole. The request is the one that backups use, so a
node of the previous release can be the source; that was run with real processes of both.

Each group first tries the archive that was set aside. In 1,500 simulator seeds that mended 131 histories, and 280 came from another node. The simulator's tables are so small that
one block holds several groups; a real block holds one group's, so the share should be far higher there. It was not measured.

The engine is restarted to swap the archive, which costs what a restart of the process does. That showed a trap: the directory's machine outlives the engine, and a
founder's first snapshot is empty, so its log would have been applied twice. It is now reset.
Reading the front end showed a second: for 4 s after a barrier it trusts that machine, which loading a snapshot sets back by up to 15 minutes, so a revoked passkey or an old
multiplier could have applied. The directory's snapshot is now loaded only once that lease has run out. Its replica votes meanwhile.

A damaged log is replaced alone in the same way, and the archive stays, so the rebuild sends only newer history.

## What is left

A gap is filled from one source. If the third replica was behind when the second disk was lost, the newest history exists only in the damaged archive, and the oldest
perhaps only on the third. Joining the two is possible and was not built. A fill that breaks off starts again from the beginning.

## Marking a directory for older builds

The previous release was out, so the mark had to be something that it already checks. It reads the identity file's version before anything else, so that
version is now the feature level. A separate file would have been ignored, and a new log version would have been found only after the snapshots were tidied.

## A status at the end of each transfer

A holder that failed before its first byte closed the stream, TLS reported a clean end, and zstd read nothing as an empty stream. So a backup held an empty history and passed `verify`.
Now no bytes is an error, `verify` parses history with the importer's own parser, and from level 2 each direction ends with a status. The first two alone
close the hole, also with peers of level 1. The status adds the reason, which used to be only in the other node's log. A status inside a skippable zstd frame would have needed
no new version, but cannot follow a frame that broke off in the middle.

## A scrub that read the cache

The test of damage during a rebuild failed about once in 40 runs on a starved machine, for two reasons. The test's own flush could start a compaction, which had read the tables before
they were spoiled. And the scrub read through Pebble's cache, so it passed over a spoiled block that was cached, as each group's first is after a start.
Mending the test alone left 4 failures in 87 runs, and the scrub alone 3 in 137. With both there was none in 189. The scrub now checks each table's file with a reader of its own.

## The rule as built

Data is *damaged* if it fails its checksum, is missing or cut short, or cannot be read in three tries. The node moves only that part to
`damaged/` and rebuilds it. A running node checks its files' sizes every 5 s, and writes a damaged log again from memory. With a damaged history it goes on voting meanwhile, and needs room for a second copy.

A node exits with the reason, and changes nothing, when a write or sync fails, when a sound file cannot be decoded, or when its data
belongs to another cluster, node or feature level.
