# K4: a run that ends while it is held back is lost

**Found by** the generated histories, and shown on real processes by the tester of the core.

**How it showed.** An announce was overtaken by its `stopped` of 100. The next run stopped at 70 within the grace, and counted nothing.

**Cause.** After a sign of disorder the counter allowed for a client that keeps its totals, whose earlier `stopped` that could be.

**Fix.** From level 3 it does so only for clients that are not known to reset. With [the tracker id](../tracker-id.md) nothing is held back.

**What is left.** An unknown client that echoes nothing: one that keeps its totals sends the same, and has moved 100. And for any client, a `stopped` that
comes after the next run has reported. It may be that run's own with a lost reply, so its line lies below the mark and it adds nothing. The counter took the smaller of
the two rises there, so the ids lose some histories that it had: with delays, 176 of 6,900 came out lower and 215 higher. Bytes lost fell from 1.18% to 0.94%.

**Tests.** `TestDisturbedRunsWithoutTrackerIDs`, `TestTrackerIDsTellHistoriesApart`, and the known bugs `ARunThatEndsWhileItIsHeldBackIsLost` and `AStoppedThatComesAfterTheNextRunLosesBytes`.

At level 5 the first of those runs counts if its start follows its redirect (`TestARunThatEndsWhileItIsHeldBackCounts`), by the fix of [N28](N28-backtest-loses-a-run.md). Its twin broke the axiom Resume.
