# A split races with its parent's snapshot

**Found by** the design review, with the race detector.

**How it showed.** A snapshot that began before a split walked a list in each swarm that it had written. Half of those swarms belonged to the child by then, which changes the same list on another goroutine. No panic was seen.

**Cause.** A split preserves all of a swarm for the snapshots under way, but these kept their pointer to it.

**Fix.** They drop the pointer when the swarm is released.

**Test.** `TestASnapshotDoesNotReachASwarmThatWasReleased` in `internal/core/torrent/swarms`. A test of both halves under the race detector passed without the fix, so it was not kept.
