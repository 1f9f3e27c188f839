# N2. A stale restart marker cleared an old copy of a data directory

**Found by** the tester of replication, on real processes.

**How it showed.** A's data was copied to another path or machine, and ran there. A and B acknowledged while C was down. A went back while B was away, and served with C at once. `claimed` fell from 1000 to 0.

**Cause.** A marker shows that the node has written nothing since on that machine and path. It was taken to show that for all machines.

**Fix.** From feature level 5 each start without a marker begins an [incarnation](../incarnations.md). The nodes remember each other's latest, ignore an earlier one and tell it so. It then puts its replicas in doubt.

**What is left.** A copy that was vouched for, and so never met the absent node, is unknown to that node. The promises already exclude a vouch for a copy, and `TestKnownBugAReturnFromACopyThatWasVouchedForLosesWrites` shows it. Below level 5 the fault remains.

**Test.** `TestAFormerMachinesMarkerClearsNoOldDisk` in `internal/faultsim` has a clock that is behind, a third node with a full disk, and one that reboots and is vouched for. `TestAMoveAndAReturnLoseNothingWithFiveReplicas` has five replicas, and the fault is among those of `TestStallingSeeds`.

**Cost.** Up to five bytes in each frame, and one small file written by every node after another's reboot. The link protocol and the marker have new parts.
