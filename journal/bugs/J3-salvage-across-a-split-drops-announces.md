# A cluster that was salvaged across a split drops announces

**Found by** the tester of the operator's tools.

**How it showed.** One disk had a torrent shard from before a split, and another a member shard's snapshot from after it. The restored cluster got that second torrent shard again, and counted 32 of the 64 MiB that it acknowledged.

**Cause.** The salvage reconciled only the shards of its own layout. The ledger kept its cursor for the lost child, and the next shard of that name counts its batches from 1, so they passed for repeats.

**Fix.** Every restore deletes the cursors of shards that the backup's layout lacks, which also covers files that 0.7.0 salvaged. Two more faults had the same cause. If only the child had delivered, its parent's old counters counted that upload again. And the child's deliveries in a member shard's log were left out without a word. A lost child now counts as a later part of the shard that still has its torrents.

**Cost.** Such a salvage forgets the counters of both halves, as it does for any copy that ends before a member shard's snapshot.

**Tests.** `TestASalvageAcrossSplitsCountsEveryLaterByteOnce` in `internal/backup`. [The list of what outlives a restore](../what-outlives-a-restore.md) has the other counters.
