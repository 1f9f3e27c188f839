# Late backing goes to a pardoned claim in the same period

**Found by** reading, and unit tests.

**How it showed.** A member has unbacked claims from both sides of a pardon in one merged period. A late download releases nothing of the later claim.

**Cause.** Past six periods that hold bytes, neighbours merge, and backing goes first to the oldest claim, which the pardon has paid.

**Fix.** None for this case; it is open, and no attempt was made.

**Test.** `TestKnownBugLateBackingGoesToAPardonedClaimInTheSamePeriod` in `internal/core/score/v2`, expected to fail.
