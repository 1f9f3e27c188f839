# N78: a witness passed its own limits on rate and volume

**Found by** the tester of witnesses and the announce port's edge.

**How it showed.** With a limit of 4 Mbit/s and a new cap of 3.9, it took up to 7.9. With 2 MB left in the month, it took a piece of 16 MiB.

**Cause.** A new cap made a second limiter beside the running tasks'. The month's rest was rounded up to a piece.

**Fix.** Every task draws on the machine's own limiter too. Room for less than a piece counts as none.

**Test.** `TestTasksUnderDifferentCapsShareTheMachinesOwnLimit` and `TestTheRestOfAMonthIsNotRoundedUpToAPiece`.

**Cost.** Up to a piece of each month goes unused.
