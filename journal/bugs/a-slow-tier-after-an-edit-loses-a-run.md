# A slow tier's stopped after an edit loses the next run

**Found by** the tester of the later fixes, with stock Transmission 3.00.

**How it showed.** Two tiers start together, and one URL is edited. At a recheck the other's `stopped` is 3 s late. It counted 2.9 MB of 3.8, in 3 of 5. The release 79328b7 is too high here.

**Cause, by reading.** The edited tier's line stays below the mark, and the slow tier does not get an id again.

**Fix.** Each tier's resume goes on from the totals of the pause, whichever tier has reported them. That is part of [placing announces by their heads](../placing-transmission.md), which has the cost. The tester's script passes with stock Transmission.

**Test.** `TestASlowTiersStoppedAfterAnEditCountsOnce` in `internal/core/torrent`.
