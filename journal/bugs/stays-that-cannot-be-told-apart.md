# Two missing reports that give an early `plausible`

**Found by** the tester of the core. Both need a witness other than the shipped one.

**A missing report of no length.** Reports 1 and 3 met, so number 2 was not missed, since gaps were kept as periods alone. If it came late, it was dropped as a repeat.
From feature level 3 a session keeps its runs of numbers too, and a skipped number is a gap. That also shows a report that was lost while the clock was set back.
It costs about 15 bytes for each session. `TestAMissingNumberIsWaitedForThoughThePeriodsLeaveNoGap` shows it.

**A second stay under the same peer id.** Its join was taken for a repeat. From level 3 it is a new stay if it names another assignment, or another endpoint once the first has ended
(`TestASecondStayAtAnotherEndpointIsNoRepeatUnderTheSamePeerID`). Any report of the second stay opens it too.

No fix is possible for the rest. In one history a witness joins, sends its final report, and a retry of its join then arrives. In the other it joins again with the same fields, and dies.
A join has no time or number, so the logs are equal byte for byte. The first must change nothing, since events are idempotent, and the second must mark the verdicts. Only the witness can
tell them apart, and the peer id is the field for that. `TestKnownBugASecondStayUnderOnePeerIDIsWaitedFor` shows it.

We built both other answers to an equal join that follows the end of an unassigned stay, and ran the 300 histories of [the model](../gaps.md), with 946 stays. Each makes the known test pass, at the cost of a witness that follows the manual.

| the equal join is | what goes wrong |
| --- | --- |
| A new stay | In 15 histories a retry marks verdicts for which every report has come. |
| Refused with status 409, so that no report is expected | No verdict is wrong, but 78 retries of acknowledged joins are refused. A repeated announce never is. |

A time limit on retries does not separate the two, since a spool may send an event again after any outage. We kept the rule that costs only the witness which reuses its peer id.
