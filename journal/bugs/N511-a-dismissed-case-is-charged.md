# N511: a case that was dismissed after its window's seal was still charged

**Found by** the tester of the operator's tools, by reading.

**How it showed.** In a test, staff ordered a charge and dismissed the case while its window was being scored. The member paid for half the torrent.

**Cause.** Only the seal looked at the dismissal.

**Fix.** From feature level 5 the window's end does too.

**Test.** `TestADismissalAfterTheSealStopsTheCharge`.

**Cost.** The scorer has counted that download by then, so its seeders are paid although nobody is charged.
