# N691: bytes that were counted long after a blunder missed its repricing

**Found by** the developer of [the bills](../bills-by-window.md), by reading.

**How it showed.** On real processes, two clients restarted during a blunder of 300%, and their next announces came ten intervals later. After the repricing the seeder had 72 MiB for 52, and the leecher had paid as much.

**Cause.** Bytes that wait for proof keep the multipliers of the announce that reported them, but were dated when they counted. A repricing looked only at the hour around its period.

**Fix.** From feature level 5, waiting download keeps that announce's time, and is billed under it. A charge that a restore has put off is dated when it is settled, and no longer when it is delivered. That charge is the lowest since the backup, so an earlier blunder cannot raise it.
Upload is judged in the window in which it counts. So a repricing also reads the next three days' verdicts, and corrects them if only one multiplier was meant from three days before the blunder until they were due.

**Tests.** `TestDownloadIsDatedByTheAnnounceThatFirstReportedIt`, `TestAnImportedPeersDownloadElsewhereIsDatedByItsAnnounce` and `TestARepricingCorrectsUploadThatWasCountedHoursLater`. Each fails without its part of the fix.

**Cost.** A peer's record grows by a few bytes while some of its bytes wait. A repricing asks the directory about once more for each member. Staff must repeat it for bytes that count, or are paid, after its last run.

**Beside another change.** The first rule was looser, and caused [N732](N732-two-repricings-correct-late-upload-twice.md). The strict one left late upload uncorrected beside any promotion. Such a claim is now [divided by its recorded multipliers](../repricing-beside-other-changes.md), which `TestLateUploadIsCorrectedBesideAPromotion` shows.

**What is left.** A promotion at the blunder's very price, between the report and its count, takes the upload for its own (`TestKnownBugLateUploadPassesForThatOfALaterPromotionAtTheSamePrice`). A remedy is known, and was not built: a window's claims could keep the time of their price, which changes the recorded inputs.
