# A slow tier's stopped after an edit counts a run twice

**Found by** the tester of the later fixes, with stock Transmission 3.00.

**How it showed.** One of two URLs is edited, so both tiers lose their ids. At a recheck, the slower tier's `stopped` arrives after the other's `started`. It counted 5.5 MiB for 3.7, in 9 of 9. The release 79328b7 is too high as well.

**Cause, by reading.** The slow tier's first start came 3 s after the other's, and passed for a retry at a backup URL. Its `stopped` without an id is then measured from the other URL's head.

**Fix.** A start that repeats another URL's gets a head of its own, and an announce without an id follows its own URL's head. That is part of [placing announces by their heads](../placing-transmission.md), which has the cost. The tester's script passes with stock Transmission.

**Test.** `TestASlowTiersStoppedAfterAnEditCountsOnce` in `internal/core/torrent`.
