# J37. A lone node without its disk named no repair

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** Its status advised starting a backup, while its follower ran and a restore was needed.

**Cause.** Lost shards were found by their voters, and a node without a roster knows of none.

**Fix.** A node that has no data and knows of no other says to put its disk back or to restore. One that knows of others lists them.

**Test.** `TestOnlyALostMajorityIsToldToRestore` in `internal/api`, and `TestAnEmptyNodeListsTheNodesThatItCouldCopyFrom` in `internal/cluster`.

**Cost.** None.
