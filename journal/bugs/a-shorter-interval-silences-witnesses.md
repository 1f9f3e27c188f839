# A shorter interval gives witnesses up as silent

**Found by** the tester of the operator's tools, who saw four to six silent stays on each machine once.

**How it showed.** Three machines ran while the interval fell from 30 s to 2 s. With trials of members that cannot be dialled they got 10 silent stays, and with four watches and a window of 2 s they got 36. Without the change they got none.
Each marks verdicts `insufficient_evidence`, and counts toward the machine's arrears.

**Cause.** The deadlines fell with the interval, and work that was under way kept its pace. A session fixed its period of reports when it began, and a trial's witness waited for a call until the end that it was first told.

**Fix.** Witnesses are told the shorter interval as soon as clients are, which is over two old intervals before the deadlines fall, and a session follows it. A witness ends a trial whose end has been brought forward.
From feature level 3 the shard waits for a trial's report by the interval under which it was planned, if that is longer. The same runs then had no silent stay.

The tester also noted that the wait for a shorter interval counts an outage. That does no harm. A client that heard the old interval tries to announce within it, whether or not the tracker serves, and then retries on a schedule of its own.

**Tests.** `TestASessionFollowsAShorterInterval` and `TestATrialThatHasEndedSendsNoRequest` in `internal/witness`, `TestAShorterIntervalLeavesATrialsWitnessTimeToReport` in `internal/core/torrent`,
and `TestWitnessesAreToldAShorterIntervalBeforeItsDeadlinesHold` in `internal/api`.
