# A history file that was cut short was not taken for damage

**Found by** the tester of the operator's tools.

**How it showed.** With a table cut short, or Pebble's format marker missing, the node exited at every start. Cut short under a running leader, reads failed through every node while the status said fully replicated.

**Cause.** Pebble reports neither as corruption, and a read that ended early did not fail the archive. The scrub took a missing table for one that was compacted.

**Fix.** The archive compares its tables' sizes with Pebble's list itself: at a start, in a scrub, and every 5 s. A read that ends early fails it, so the node replaces it.
The other files had the same gap while a node ran. A log or identity that is cut short or removed is written again from memory, and a replica whose snapshot is spoilt is rebuilt, or takes another if its group needs it.
Restarting on the damaged log would have been simpler, but throws away the sound copy in memory, which may be the last.

**What is left.** Pebble's manifest and markers are checked only at a start, where they are mended.

**Cost.** One `stat` for each file every 5 s, and one for each write of the log.

**Test.** `TestEachKindOfFileIsMendedWhenCutShortOrRemoved` in `internal/cluster`, and `TestDamageUnderARunningLogIsMendedFromMemory` in `internal/cluster/wal`.
