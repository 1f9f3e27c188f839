# N28: a plain pause, or a crash and a new key, loses a run in a backtest

**Found by.** The tester of plain histories.

**How it showed.** uTorrent stopped with 100 MB, started from zero and reported 150, and 150 of 250 were counted. So it was for a Transmission under a new key.

**Cause.** An unmeasured client had to be seen to fall before any reset was believed, and a new key showed nothing.

**Fix.** In [the series](../counting-by-series.md), a `stopped`, a `started` from zero and an announce are a reset, and so is a start under a fresh key. So it is for a live client that follows the redirect of that start, even just after its `stopped`. If a client ignores that redirect, its next announce is redirected too. Once that has gone unfollowed for a patience, the start was no copy beside a client that follows them, and the reset counts. Taking a `stopped` from zero for such a start made a client that keeps its totals too high.

**Test.** `TestAPauseOrACrashLosesNoRunWithoutRedirects`, `TestAQuickPauseOfAnUnmeasuredClientLosesNoRun` and `TestAFirstResumeThatIgnoresItsRedirectLosesNoRun`.

**Cost.** Where no redirect is possible or followed (N723), [R15](R15-kept-totals-seem-to-reset.md) now reaches unmeasured clients too.
