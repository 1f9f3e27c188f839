# A split beside released entries leaves two shards down

**Found by** the tester of large, old or tight state.

**How it showed.** C was away while the logs passed 128 MiB. A split began, B died, and C returned. A and C were a majority with sound disks, and yet a shard and its child refused announces for good.

**Cause.** C needed a snapshot. A leader with released entries could offer only a new one, and takes none until its child has a leader, which needed C.

**Fix.** A leader [reads released entries back](../reading-the-log-back.md). So its log always continues its last snapshot, and a follower needs only the log or that snapshot.

**Cost.** Up to about 4 MiB of memory for each follower of each group while it catches up. The tails of up to 64 MiB have left memory.

**Tests.** `TestEntriesInMemoryAreBoundedAndAreReadBackForAFollower`, `TestTheLastSnapshotServesAFollowerAlthoughLaterEntriesAreReleased` and `TestAFollowerIsKeptWhatItLacksWhileThatIsLessThanASnapshot` in `internal/cluster/replica`. In the simulator, `TestANodeThatLacksReleasedEntriesStandsInDuringASplit` and `TestTightSeeds` both catch the old behaviour when it is planted.
