# L26. At two nodes, an old first disk was offered only a false vouch

**Found by** a tester of that day's fixes, on real processes.

**How it showed.** Node 1's disk went back while node 2 had every write. The shards stayed down, but the status asked for a vouch and named no salvage. The vouch was taken, and lost the writes.

**Cause.** The fix of [J34](J34-growth-cannot-be-undone.md) made node 2 a learner. The status and the vouch did not know that a lone voter below its floor is proved to be old.

**Fix.** Such a node asks for no vouch and takes none, and the status names a salvage or a restore.

**Test.** `TestALoneVoterThatIsBehindItsSecondNodeTakesNoVouch` in `internal/cluster`, and `TestOnlyALostMajorityIsToldToRestore` in `internal/api`.

**Cost.** None.
