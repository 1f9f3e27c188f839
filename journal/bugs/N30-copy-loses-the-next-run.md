# N30: one copy loses a deaf client's next run

**Found by.** The tester who checked a record against the promises.

**How it showed.** 100 of 120 MiB were counted.

**Cause.** The copy ended the client's opening, and its unanswered redirect left the client to the grace, within which the next run lay.

**Fix.** In [the series](../counting-by-series.md) a `stopped` after a start counts however soon it comes.

**Test.** `TestACopyDoesNotCostADeafClientItsNextRun`.

**Cost.** None of its own.
