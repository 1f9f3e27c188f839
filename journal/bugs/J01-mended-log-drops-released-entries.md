# A node that mends its log deletes acknowledged entries

**Found by** the tester of replication and storage.

**How it showed.** After an import of 1.6 million peers, one node at a time had a log file cut short, and each said "fully replicated" again. At the next restart all three replicas of 41 shards were given up. With only the watermark deleted 19 shards were lost, and a salvage from all three disks failed.

**Cause.** The mend wrote the entries that were in memory and deleted the old files. Released entries were only in those. Nobody told the Host.

**Fix.** The mend copies through [the log's one reader](../reading-the-log-back.md), so it keeps every entry that can be read. It names the groups that have lost some, and those count as damaged until a snapshot, which they take at once. A salvage takes a log with a gap for its snapshot alone, uses another disk's copy, and needs `--allow-gaps` only if that ends earlier.

**The same elsewhere.** A damaged replica in a group that looked whole gave itself up at its next tick, before its snapshot. So snapshot files that were removed on all nodes within a heartbeat would have ended all three replicas, whose memory was sound. A replica now gives up only if it has no later entry to take a snapshot of, and no other voter has reported damage for 2 s.

**Cost.** A mend copies all that is live, and the node's writes wait for that. It was at most about 128 MiB, and can now be the whole log.

**Tests.** In `internal/cluster/wal`: `TestReleasedEntriesLeaveMemoryAndStayOnTheDisk`, `TestMendingNamesTheReleasedEntriesThatAreLostAndKeepsAllOthers`, `TestAFlippedBitIsNeverReadBack` and `TestPowerLossAtEachStepOfMendingLosesNoSoundEntry`. In `internal/cluster/replica`: `TestReplicasThatAllLoseEntriesSaySoAndSaveThemselves` and `TestNoReplicaIsGivenUpWhenAllSnapshotsAreSpoiltAtOnce`. In `internal/backup`: `TestSalvageGoesOnBesideALogWithAGap`. `TestTightSeeds` catches the old mend when it is planted, at its second seed.
