# F45: a late join gives an early verdict with all reports missing

**Found by** the tester of verdicts.

**How it showed.** An assigned witness entered a swarm and was killed, and its join was delayed into the next window. The verdict on a claim from before the join was `plausible`, 20 s before its deadline.

**Cause.** A join moved the start of its session to the time at which it was logged, even if an assignment had opened that session.

**Fix.** From feature level 3 an assigned session owes reports from its assignment. Only its first report moves that start.
A join that names another assignment is also no longer taken for a repeat under the same peer id.

**Cost.** If an assigned witness's first report is lost, the gap also covers the time before it began.

**Tests.** `TestAnAssignedWitnessOwesReportsFromItsAssignmentHoweverLateItJoins` and `TestAJoinForANewAssignmentIsNoRepeatUnderTheSamePeerID` in `internal/core/torrent`.
