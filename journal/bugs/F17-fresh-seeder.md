# An honest member that seeded right after its download stayed unpaid

**Found by** the tester of verdicts and credit.

**How it showed.** Three libtorrents had exact books. The one in the middle was credited 29%.

**Cause.** Its whole download was subtracted from a sum that held only the last window of it.

**Fix.** The member's own part of exactly those windows is subtracted.

**Cost.** As for F15.

**Test.** `TestAMemberThatSeedsRightAfterALongDownloadIsPaid` and the property `TestHonestMembersWithExactBooksArePaidInFull`, in `internal/core/score/v2`.
