# Two missing reports that give an early `plausible`

**Found by** the tester of the core. Both need a witness other than the shipped one, and both are open.

**A second stay under the same peer id.** Its join is taken for a repeat, so its reports are not waited for. A join has no time of its own, and a retry of the first join
can arrive after the first stay has ended, so the two events are equal byte for byte. From feature level 3 a join that names another assignment is a new stay. For the rest no rule
can tell them apart, and the promise asks for a new peer id. `TestKnownBugASecondStayUnderOnePeerIDIsWaitedFor` shows it.

**A missing report of no length.** Reports 1 and 3 meet, so number 2 is not missed. Gaps are kept as periods alone. A fix needs each session to keep its numbers too,
and was not tried. `TestKnownBugAMissingReportOfNoLengthIsWaitedFor` shows it.
