# The feed reported a gap after a member shard had been quiet

**Found by** the third tester of the operator's tools, by reading.

**How it showed.** After eight days without a change in a shard, its next one gave a reader that had missed nothing `gap`.

**Cause.** A cursor moves only with changes, and trimming goes by time.

**Fix.** The first fix remembered the latest quiet period, so a reader that was away across two still had a false `gap`. From level 3 the shard now trims whole days, and keeps the position of
each day's last block, for events and transfers apart. A reader has a gap exactly if such a position lies between its cursor and the trimmed part. A cursor from before the switch of level is judged by its age.

**Cost.** Up to 64 numbers in a member shard's snapshot. Events are kept for up to 32 days, in place of 31.

**Tests.** `TestAReaderOfAQuietShardHasNoGap` and `TestAReaderHasAGapOnlyIfItMissedSomething` in `internal/core/ledger`.
