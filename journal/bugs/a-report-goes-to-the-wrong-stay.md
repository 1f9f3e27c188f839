# A report goes to the wrong stay of its witness

**Found by** the property test of promise 2. The first needs a witness that sends out of order or has a wrong clock, and both are in release 79328b7.

**How it showed.** Of 4,000 histories, 25 had a claim sealed as complete with a report owed, 79 lost an acknowledged report or took one twice, and 85 lacked a report although all had come.

**Cause.** A report went to the latest stay that had begun before it, whatever its number. The first report of a second stay could so clear the debt of a first that had never reported.
And a stay that was given up lost each gap whose stamps lay after that time, as with a clock that is ahead.

**Fix.** From feature level 3 a report goes to a stay that its number and period fit, and to the nearest of several. If a first report could be another stay's, that one owes the time of both.

**Cost.** A witness whose clock is over 2 s off, and which left a stay without any report, marks the time up to its next stay too.

**Test.** `TestNoClaimIsSealedAsCompleteWhileAReportOnItIsMissing` in `internal/core/torrent`.
