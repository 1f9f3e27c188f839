# N753 and N754: bytes that a tick counted skipped stages of an announce

**Found by** the tester who checked clients' records against the promises, on real processes.

**How they showed.** Download that counted when its wait ended was never told to the canaries, so an honest leecher had a hidden download, and staff's charge billed it twice (N753). Nor was what another tracker had paid taken out of such bytes, so 140 counted for 110 (N754).

**Cause.** The end of a wait and an imported client's request from elsewhere each built their own bill, as in [N752](N752-a-waiting-download-misses-a-repeated-freeleech.md).

**Fix.** From feature level 5 both go through one function that has those stages. Bytes that staff have charged already now also leave the part of a bill that has waited, which we found by reading and which has no test.

**Tests.** `TestADownloadThatATickCountsIsNoHiddenOne` and `TestBytesThatATickCountsLeaveOutWhatAnotherTrackerHasPaid`.

**Cost.** None that we know of.
