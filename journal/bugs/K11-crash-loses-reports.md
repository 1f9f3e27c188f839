# K11: a crash or a refusal loses a witness's reports

**Found by** the developers, who stated it as a limit.

**How it showed.** A crash lost each open closed audit, which then counted as missing. It also lost up to 30 s of a session that was draining.

**Cause.** A trial wrote nothing before its end, and a session drafted nothing while it left.

**Fix.** A trial drafts its final report when it begins, and again before it sends its request, so the next process reports the truth. A called trial whose count of connections was cut short is reported with none, which loses its bet.
A session goes on drafting while it drains.

The last bytes of a session cannot be kept. A member that sent a block into the socket of a dying process, and one that sent nothing, leave the same spool, however often it is synced.
So the session is left without a final report, and its take is excused. `TestKnownBugACrashLosesTheLastBytesOfASession` shows the loss.
The argument covers only bytes in flight. The quarter second between two drafts is a choice, so we tried 10 ms. In ten crashes beside a seeder of 4 MB/s the mean loss fell from 552 to 43 kB, for 25 times the syncs.
Every session still lost bytes and lacked its final report, so no verdict's label would change, and we dropped it.

An event that is refused for a quota breaks no promise. It belongs to a stay that nobody assigned, which pays nobody and is not waited for, and keeping it would undo the quota.

A report that would make a session's 257th gap was acknowledged and dropped. From feature level 3 a session has room for 1,024, and the next is refused with status 409, so that it can be sent again
(`TestNoAcknowledgedReportIsLostAmongManyGaps`). Some limit must stay, since knowing a repeat takes state for each gap.

**Cost.** Two more syncs for each trial.

**Tests.** `TestATrialThatACrashCutShortIsNeitherRepeatedNorDiscarded` in `internal/witness`, which asks for the report.
