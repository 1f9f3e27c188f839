# A backup URL's stopped beside an added tier counts a run twice

**Found by** the tester of the later fixes, with stock Transmission 3.00.

**How it showed.** A tier is added to one with two URLs. At the pause the URL in use is down, so its backup gets the `stopped`, 1 s after the new tier's. It counted 5.5 MiB for 3.7, in 5 of 5. The release 79328b7 is too high as well.

**Cause, by reading.** It was not isolated. The `stopped` has no id and its URL has no head, and the added tier's bytes count again.

**Fix.** An announce at a URL that has no head follows the live head that gives it the least. That is part of [placing announces by their heads](../placing-transmission.md), which has the cost. The tester's script passes with stock Transmission.

**Test.** `TestABackupURLsStoppedBesideAnAddedTierCountsOnce` in `internal/core/torrent`.
