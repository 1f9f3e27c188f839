# A snapshot that a split overtakes is never freed

**Found by** the design review.

**How it showed.** With 200,000 peers a shard's heap was 131 MiB in place of 60, five snapshots later.

**Cause.** A replica gives a snapshot up if a split was applied just before it. The snapshot was a bare iterator, so the shard never heard of that, and went on copying each changed swarm for it.

**Fix.** A replica holds an `fsm.OpenSnapshot`, which is either read or closed. Each other way to give one up ends the machine too.

**Tests.** `TestASnapshotThatASplitOvertakesIsClosed` in `internal/cluster/replica`, and `TestASnapshotThatIsBrokenOffHoldsNothing` in `internal/core/torrent/swarms`.
