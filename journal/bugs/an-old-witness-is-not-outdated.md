# A witness program from before tours is given them, and is not listed as outdated

**Found by** the tester of windows and tours. In one storm of 250, such witnesses got the members that stayed 97.5% of their bytes, against 100%.

**Cause.** Both programs reported feature level 2, because a process of a higher level takes the lease from a running one. That rule is meant for level 1, whose processes cannot name a successor.

**Fix.** The program reports level 3. At that level only a process of level 1 yields to a higher one. A machine of level 2 is listed as `outdated`, and is given a tour only when no other can take it.
Giving it none would hold the surplus of every member on a site that has not upgraded its witnesses.

**Cost.** Before the cluster reaches level 3, an upgraded standby process takes the lease from a running old one. The upgrade steps put the witnesses last.

**Tests.** `TestAProcessFromBeforeToursIsOutdatedAndYieldsOnlyToItsSuccessor` in `internal/api`, and `TestAProcessFromBeforeToursIsTheLastToBeGivenOne` in `internal/core/audit`.
