# A cluster that was salvaged across a split drops announces

**Found by** the tester of the operator's tools.

**How it showed.** One disk had a torrent shard from before a split, and another a member shard's snapshot from after it. The restored cluster got that second torrent shard again, and counted 32 of the 64 MiB that it acknowledged.

**Cause.** The salvage reconciled only the shards of its own layout. The ledger kept its cursor for the lost child, and the next shard of that name counts its batches from 1, so they passed for repeats.

**Fix.** Every restore deletes the cursors of shards that the backup's layout lacks, which also covers files that 0.7.0 salvaged. Two more faults had the same cause. If only the child had delivered, its parent's old counters counted that upload again. And the child's deliveries in a member shard's log were left out without a word. A lost child now counts as a later part of the shard that still has its torrents.

**Cost.** Such a salvage forgets the counters of both halves, as it does for any copy that ends before a member shard's snapshot.

**Tests.** `TestASalvageAcrossSplitsCountsEveryLaterByteOnce` in `internal/backup`. [The list of what outlives a restore](../what-outlives-a-restore.md) has the other counters.

## L30: a cluster that 0.7.0 had restored kept the cursor

**Found by** the tester of this fix, on real processes. Such a cluster was upgraded and then split, and counted 32 of 64 MiB.

**Cause.** Only a restore deletes the cursor, and this cluster's restore was over.

**Fix.** A split is refused if a member shard has a cursor for one of the shards that it would make, and the message names the repair. Deleting the cursor in the running cluster would be kinder. It needs a mark in the child's first batch and in the ledger, since a late deletion would count that child's batches twice. A cluster that has already split again under 0.7.0 has dropped those batches for good.

**Test.** `TestNoSplitMakesAShardWhoseBatchesWouldPassForRepeats` in `internal/api`.
