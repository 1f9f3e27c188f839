# A slow tier's stopped after an edit loses the next run

**Found by** the tester of the later fixes, with stock Transmission 3.00.

**How it showed.** Two tiers start together, and one URL is edited. At a recheck the other's `stopped` is 3 s late. It counted 2.9 MB of 3.8, in 3 of 5. The release 79328b7 is too high here.

**Cause, by reading.** The edited tier's line stays below the mark, and the slow tier does not get an id again.

**It is open.** No fix was tried, and it is not proved ambiguous. One to try is to give the slow tier an id for the start that follows its `stopped`.

**Test.** `TestKnownBugASlowTiersStoppedAfterAnEditLosesTheNextRun` in `internal/core/torrent`. Its history is written by hand, and is wrong by the same share.
