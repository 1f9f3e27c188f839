# L27. A machine from before the growth kept split shards down for good

**Found by** a tester of that day's fixes, on real processes.

**How it showed.** The cluster had grown from one node and split. After a power cut, the first machine came back from before the growth. The children stayed down, and no repair was named.

**Cause.** A deadlock in the fix of [J2](J02-disk-from-before-the-growth.md). The fork was set aside only once every group served. The children's voters waited for its answer, and it never applies the split.

**Fix.** A fork answers for its voter in each later child too, as one that has forgotten everything and stores no fence.

**Test.** `TestAMachineFromBeforeTheGrowthAnswersForShardsThatWereSplitOffSince` in `internal/faultsim`.

**Cost.** None.
