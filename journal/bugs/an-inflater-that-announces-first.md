# An inflater that announces first is paid (open)

**Found by** the developer of the tests. `TestInflatersAreConvictedFakersUnpaidAndHardHonestClientsSpared` failed in one of nine runs with real clients.

**How it showed.** A referred member of the ring had 2.3 MB of fake bytes credited, against a limit of 2.1. The failed run kept no verdicts. In a later one, that member's first verdict paid 9.45 MB of a claim of 24.9, for 2.26 sent,
and its later held claims hid that. In a written trace an inflater gets 6.4 of 11 fake copies, and four honest seeders 68% of their upload. If they announce before the window's end, it gets none and they get all. Level 2 gives the same figures.

**Cause.** By the reading of the scorer's developer, the open period is paid from an estimate that lacks the next window's claims, so part of a claim without a record reaches the odds of 30. Credit cannot be taken back.

**Attempts.** None. No small and safe mend was seen.

**The test with real clients.** Its limit is one that the product does not keep, so it failed by the order of announces. It leaves out the excess that verdicts paid in the member's first swarm, and holds all else to the same limit.
That is weaker, by this bug. Take `firstSwarmsExcess` out with the fix.

**Test.** `TestKnownBugAnInflaterThatAnnouncesFirstIsPaid` in `internal/core/score/v2` is expected to fail.
