# N691: bytes that were counted long after a blunder missed its repricing

**Found by** the developer of [the bills](../bills-by-window.md), by reading.

**How it showed.** On real processes, two clients restarted during a blunder of 300%, and their next announces came ten intervals later. After the repricing the seeder had 72 MiB for 52, and the leecher had paid as much.

**Cause.** Bytes that wait for proof keep the multipliers of the announce that reported them, but were dated when they counted. A repricing looked only at the hour around its period.

**Fix.** From feature level 5, waiting download keeps that announce's time, and is billed under its window. A charge that a restore has put off is dated when it is settled, and no longer when it is delivered. That charge is the lowest since the backup, so an earlier blunder cannot raise it.
Upload is judged in the window in which it counts. So a repricing also reads the next three days' verdicts, and corrects those whose worth lies beyond every multiplier that was meant from three days before the blunder to their own window.

**Tests.** `TestDownloadIsDatedByTheAnnounceThatFirstReportedIt`, `TestAnImportedPeersDownloadElsewhereIsDatedByItsAnnounce` and `TestARepricingCorrectsUploadThatWasCountedHoursLater`.

**Cost.** A peer's record grows by a few bytes while some of its bytes wait. A repricing asks the directory about once more for each member. Staff must repeat it for bytes that count, or are paid, after its last run.

**What is left, by reading.** Late upload gets the smallest correction that those six days' multipliers allow. If it is judged around a second blunder on the same torrent, both repricings can correct it.
