# Many accomplices in turn lift the limit on free copies

**Found by** simulation.

**How it showed.** With 80 accomplices in turn and no witnesses, each one's free downloads back 6.6 copies in eight rounds, against a limit of four.

**Cause.** The judge remembers 32 downloaders for each uploader.

**Fix.** None; it is open, and no attempt was made.

**Test.** `TestKnownBugManyAccomplicesInTurnLiftTheLimitOnFreeCopies` in `internal/core/score/v2`, expected to fail.
