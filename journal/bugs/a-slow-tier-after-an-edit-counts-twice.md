# A slow tier's stopped after an edit counts a run twice

**Found by** the tester of the later fixes, with stock Transmission 3.00.

**How it showed.** One of two URLs is edited, so both tiers lose their ids. At a recheck, the slower tier's `stopped` arrives after the other's `started`. It counted 5.5 MiB for 3.7, in 9 of 9. The release 79328b7 is too high as well.

**Cause, by reading.** The slow tier's first start came 3 s after the other's, and passed for a retry at a backup URL. Its `stopped` without an id is then measured from the other URL's head.

**It is open.** No fix was tried, and it is not proved ambiguous. One to try is to measure that `stopped` from its own URL's last announce.

**Test.** `TestKnownBugASlowTiersStoppedAfterAnEditCountsARunTwice` in `internal/core/torrent`. Its history is written by hand, and is wrong by the same share.
