# One block let an inflater take a sleeping seeder's download

**Found by** the tester of the follow-up fixes.

**How it showed.** A seeder sent the only leecher 16 KiB, claimed 1 GiB and stopped. Six intervals later an honest seeder joined, sent the rest, and reported it five intervals late. The inflater was paid 1,024 MiB and stayed good. The honest seeder got nothing and became suspect.

**Cause.** The second fix for [F58](F58-late-download-releases-nothing.md) gave a period's only uploader every later download of a member that had received any byte in the period. No release had that rule.

**Fix.** The rule is undone. With the tester's steps on real processes, the inflater's GiB is held and the seeder is paid in full.

**Cost.** F58 is open again.

**Test.** `TestALaterDownloadBacksNoEarlierClaim` in `internal/core/score/v2`.
