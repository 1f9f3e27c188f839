# N1. One old disk beside a stalled and then full one lost an acknowledged announce

**Found by** the tester of replication, on real processes.

**How it showed.** Leader L's disk stalled. A synced an announce, and rebooted with an older disk. B told A where its log ended, and only then got the announce, which L acknowledged. L was killed before its own write, and answered A from a full disk. A and L then elected a leader, and `claimed` ended at 0 where 1000 was right.

**Cause.** A full disk stores no fence, and neither does feature level 3. A then took one answer from each voter, and B's was older than the commit. The rule assumed that a leader keeps what it has committed, but a leader commits on its followers' disks. The model of the rule has no unsynced entries, and the simulator's syncs took at most 1 s.

**Fix.** Without a fence, every voter is asked again once all have answered. By then no leader can still count the forgotten acknowledgement unseen. The second question carries an alias of the asker's id, which every release repeats in its answer, so this holds at every feature level. A leader whose disk is full had a like fault, since it answered while it could still commit. It now stays silent until it has handed over.

**Test.** `TestAnOldDiskIsNotClearedByALeaderThatNeverSynced` in `internal/faultsim` fails in three of four cases without the fix. `TestStallingSeeds` adds syncs of up to 18 s to the random faults, and this order of events with random timing. Without the fix its seeds 24, 65, 66, 113 and 117 failed. Long syncs alone had not reached it in the tester's 1,680 seeds.

**Cost.** One more round trip after a reboot beside a full disk.
