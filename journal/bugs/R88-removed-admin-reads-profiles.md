# R88: a removed admin could read the status and profiles of a cut-off node

**Found by** the tester of witnesses and the announce port's edge.

**How it showed.** A node with an old copy of the directory took a removed token for its status, metrics and profiles, and for a vouch.

**Cause.** Routes that work without a majority trust that copy.

**Fix.** Without a majority, every route and the console take only the token in the node's file. The exceptions are the follower's log, which has a lease of its own, and the metrics for a token with no other scope.

**What was rejected.** A shortened status would hide only what the token's holder knew before its removal. Refusing Prometheus too would turn a full disk, a stopped replica and a shard without a leader into one alert that a node is down. A node cannot tell being cut off from the others' death, so no rule keeps those alerts and refuses a removed scraper. `TestANodeThatIsCutOffFromARemovalIsLikeOneWhoseOthersHaveDied` plays both histories.

**Test.** `TestWithoutAQuorumOnlyRepairsWork` and `TestTheClusterPageWorksWithoutAQuorum`.

**Cost.** Staff need the operator's token for the status and the Cluster page of a node without a majority. A removed scraper still reads that node's metrics.
