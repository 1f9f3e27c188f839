# The status called a node drained that held a shard's only copies

**Found by** the tester of the operator's tools.

**How it showed.** After a restart of nine nodes, the three that held six shards stayed down. The status said that their disks could be lost, and after `drain` that they could be removed. `remove` did it.

**Cause.** A node learns another shard's members from its replicas' heartbeats, and an unknown membership read as no replicas.

**Fix.** A shard of which no replica answers counts against every silent node. The status says to keep those disks, and `remove` refuses.

**Cost.** During such an outage a silent node's count of replicas may be too high, and no node can be removed.

**Test.** `TestASilentNodeIsNotSaidToHoldNothingOfAShardThatNobodyKnows` in `internal/faultsim`, and `TestADiskIsCalledSpareOnlyIfTheOthersCanRebuildIt` in `internal/api`.
