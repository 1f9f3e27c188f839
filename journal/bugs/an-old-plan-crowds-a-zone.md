# An old copy of the roster gave one zone a group's majority

**Found by** seed 2001134 of the simulator's combined faults, the only one of about 2,000.

**How it showed.** An entry of the directory was committed while only one zone's disks had it, so the loss of that zone would have lost it.

**Cause.** After a power cut, a node led the directory while its own replica of the roster was still in doubt. Its plan was that of its last snapshot, and it began to move votes back to where that plan had them. A voter that had joined since was in no zone that it knew of, so it saw no crowding. Only shrinking a group had been guarded against an old plan.

**Fix.** A vote moves to another node only under a plan that is known to be current, and that names every voter. Under any other, a node's new replica can still take the vote of its lost one.

**Test.** `TestAnOldPlanGivesNoZoneAMajority` in `internal/cluster/replica`.

**Cost.** Moves between nodes pause while the roster has no leader.
