# Late backing went to a pardoned claim in the same period

**Found by** reading, and unit tests.

**How it showed.** A member had unbacked claims from both sides of a pardon in one merged period. A late download released nothing of the later claim. With an expiry in the pardon's place, it was released as the expired one's.

**Cause.** Past six periods that hold bytes, neighbours merge, and backing went first to the oldest claim, even one that had ended before the download began.

**Fix.** From level 3 a period keeps how many late bytes it has yet to pay out, and when the earliest of those downloads began. That much of a rise in backing passes over the claims of earlier windows. Keeping such periods apart was the other option, but their number must stay bounded.

**Cost.** A download whose span covers both claims may be either's, and goes to the pardoned one, since holding can be undone.

**Test.** `TestALateDownloadPassesOverClaimsThatEndedBeforeIt` in `internal/core/score/v2`.
