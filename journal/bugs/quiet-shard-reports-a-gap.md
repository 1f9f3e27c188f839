# The feed reported a gap after a member shard had been quiet

**Found by** the third tester of the operator's tools, by reading.

**How it showed.** After eight days without a change in a shard, its next one gave a reader that had missed nothing `gap`.

**Cause.** A cursor moves only with changes, and trimming goes by time.

**Fix.** From level 3 the shard remembers its latest quiet period, and a cursor from its start has no gap.

**Test.** `TestAReaderOfAQuietShardHasNoGap` in `internal/core/ledger`.
