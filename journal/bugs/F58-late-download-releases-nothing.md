# Held bytes that a late download backed were never released

**Found by** the tester of the console.

**How it showed.** A leecher reported the missing 60 MB about 30 intervals later, and nothing was released.

**Cause.** The report's span began at the leecher's last announce, so it overlapped no period that held bytes.

**Fix.** A period with one uploader gets its own downloaders' later downloads, once nobody has claimed them for two ages.

The first version gave them to any period in which the member had been leeching. A new tester showed that this paid a faker that had left, and left a sleeping honest seeder suspect. `TestALaterDownloadBacksNoClaimThatItsLeecherGotNothingOf` has that case.

**Cost.** In a period with several uploaders such bytes still stay held. A sole claimant that overstated can be backed by such a download in place of a seeder that reports more than two intervals late.

**Test.** `TestBytesThatAreKnownLateAreStillPaid` in `internal/core/score/v2`, which plays the report's steps as a trace.

**Still open.** `TestKnownBugALateDownloadReleasesNothingOfSeveralUploaders` has the same steps with two uploaders, which get 448 MiB of 1,024.
