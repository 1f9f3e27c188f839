# A report goes to the wrong stay of its witness

**Found by** the property test of promise 2. The first needs a witness that sends out of order or has a wrong clock, and both are in release 79328b7.

**How it showed.** Of 4,000 histories, 25 had a claim sealed as complete with a report owed, 79 lost an acknowledged report or took one twice, and 85 lacked a report although all had come.

**Cause.** A report went to the latest stay that had begun before it, whatever its number. The first report of a second stay could so clear the debt of a first that had never reported.
And a stay that was given up lost each gap whose stamps lay after that time, as with a clock that is ahead.

**Fix.** From feature level 3 a report goes to a stay that its number and period fit, and to the nearest of several. If a first report could be another stay's, that one owes the time of both.

**Cost.** A witness whose clock is over 2 s off, and which left a stay without any report, marks the time up to its next stay too.

**Test.** `TestNoClaimIsSealedAsCompleteWhileAReportOnItIsMissing` in `internal/core/torrent`.

## With 30,000 histories

We then set the model's slow clocks forward during their reports, and ran 30,000 histories. Eleven had a claim sealed as complete with a report owed. Each has a wrong clock and several stays under one name.

**Four are fixed.** A first report that had been overtaken cleared its stay's debt without sharing it, although the reports that overtook it may have been another stay's. It now shares it too.
That marks 26,138 of 509,502 claims without need, where it was 25,854. `TestAFirstReportThatWasOvertakenClearsNoOtherStaysDebt` shows it.

**In four, reports still go to the wrong stay.** Each stay then seems to have another clock, and a gap is placed by that. We tried to take a stay's clock to be as far ahead as it would be if its first report were the other stay's.
That mends the one whose clock is steady. But after one crash without a report, a witness whose clock is 3 s off would mark every window of its next stay, however long, so we dropped it.
`TestKnownBugTwoStaysOfAWrongClockCanSwapTheirGaps` is expected to fail. A witness avoids this by taking its time from the cluster, as the shipped one does.

**In three, a lost first report is not missed.** The next has the number after the last stay's last, and the clock is set forward during it, so that it seems long enough to have begun by the join.
A witness that numbers on, whose period does begin before its join is logged, sends the same and owes nothing. So no fix is possible while [that is allowed](K65-short-first-report.md).
`TestKnownBugAClockThatIsSetForwardHidesALostFirstReport` is expected to fail.
