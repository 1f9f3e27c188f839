# R15: a client that keeps its totals seems to reset

**Found by.** The last check of level 4.

**How it showed.** `started` 0, `stopped` 50, a copy of the `started`, and 80 count 130, if the client's own resume is lost.

**Cause.** Those are the requests of a plain pause, which the axiom Resume takes for a reset.

**Attempt.** Where the start can be redirected, an unmeasured client must follow or be seen to fall. Asking that everywhere is what lost N28's plain pause, so elsewhere it stays open.

**Test.** `TestKnownBugACopiedStartMakesAClientThatKeepsItsTotalsSeemToReset`.

**Cost.** None.
