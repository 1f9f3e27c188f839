# K17: a request later than the grace counts twice

**Found by** reading the code, and shown on real processes by the tester of the core.

**How it showed.** An earlier run's announce of 100 came late, when the next run stood at 10. The total was 220 of 140.

**Cause.** Past the grace the counter takes every new announce for the present.

**Fix.** From level 3 it echoes an old id, and its line lies below the mark: see [the tracker id](../tracker-id.md).

**What is left.** Without ids a run that goes from 10 to 100, restarts unheard and stops at 20 sends the same. A [variant with keys](a-replayed-start-revives-an-old-key.md) is fixed.

**Tests.** `TestTrackerIDsTellHistoriesApart` and `TestKnownBugARequestLaterThanTheGraceCountsTwice`.
