# A full disk dropped replicas from the restart marker

**Found by** the last check, in seed 1529 of the fault simulator. It was not shown on real processes. 79328b7 has the same code.

**How it showed.** One node was lost, and another's disk filled and its process restarted. A shard then stayed without a leader until a vouch. No write was lost.

**Cause.** A full disk sets the shards' replicas aside. When another replica was given up after that, the marker was written again with only those that still ran.

**Fix.** A replica that was out of doubt when it was set aside stays in the marker. Its disk is as a crash at that moment would have left it.

Not writing the marker at all on a full disk passes the seed too, but keeps the replica that was given up.

**Test.** `TestReplicasThatAFullDiskSetsAsideStayCleared` in `internal/faultsim`.
