# K65: a short first report of a witness with a slow clock is not missed

**Found by** a reader of the rule, and later the checker of promises, whose load got a `guilty` from it.

**How it showed.** An unassigned witness with a slow clock lost first reports that covered under a second. Its next report had the number after its previous session's last, and was taken for the first.

**Cause.** Those events equal the events of a witness that numbers on from its last session, and the rule allowed that witness a second.

**Fix.** No rule can tell the two apart, so the witness must send something else: it numbers each session from 1, as the shipped one does. From feature level 3 a live report with a higher number
is the first only if it begins exactly at the join or at the end of the last session. A trace without assignments has one clock, and keeps the tolerance.

**Cost.** Another witness program that numbers on gets `insufficient_evidence` for its later sessions until it numbers from 1.

**Tests.** `TestAShortFirstReportOfAWitnessWithASlowClockIsMissed` in `internal/core/torrent`.

A later tester found that a clock which is behind by less than the grace also moved a known gap to before the claim that began during it, and the checker got `guilty`. From level 3 each gap ends later by the time
between the end of the session's last report and its arrival, which bounds how far the clock is behind. A session that has a gap and reports late thus marks more verdicts.
`TestALostReportTouchesTheClaimThatBeganDuringItThoughTheClockIsALittleSlow` shows it. 

That rule asked too much of a witness that numbers on, which the trace format allows. A report of length L that arrives now began by now − L, whatever the clock says. If that is no later than the join of an
unassigned witness, no earlier report is owed (`TestAWitnessThatNumbersOnOwesNothingIfItsReportLeavesNoTimeForAnother`). For a slower report no fix is possible. One witness numbers on, and its report 2 is
400 ms longer on the way than its join. Another numbers from 1, has a clock that is 400 ms behind, and loses a first report of 400 ms. Their events and arrivals are equal, and only the second owes a report.
Both get `insufficient_evidence`, which `TestKnownBugAWitnessThatNumbersOnOwesNothingAfterASlowFirstReport` shows.

We also tried to take the clock's error from the witness's previous session, which makes that test pass. A clock that is set back between the sessions then hides a lost first report again, and two tests of that fail.
It would trade a needless `insufficient_evidence` for a `guilty` with a report missing, so we dropped it.
