# After a pardon, later upload could be lost for good

**Found by** the tester of verdicts and credit.

**How it showed.** A GiB that was uploaded after a pardon stayed held when its download came.

**Cause.** Its period merged into one from before the pardon, and the pardon was then taken to have paid the whole account.

**Fix.** An account lists its held claims by window, and a pardon covers only those judged before it.

**Cost.** Up to 16 entries for an account that holds bytes. If one merged period has unbacked claims of the member from both sides of a pardon, late backing still goes to the pardoned ones first (K39).

**Test.** `TestAPardonHasPaidNoLaterClaim` in `internal/core/score/v2`.
