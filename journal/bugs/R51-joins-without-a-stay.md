# R51: a repeated join without `stay` marks complete verdicts (no fix)

**Found by** the property tests of joins.

**How it showed.** The claims between a join and its retry read `insufficient_evidence`.

**Cause.** A first stay that crashed with its reports sends the same events, and the second promise makes that one owed.

**No fix is possible,** short of refusing joins that the manual allows. We built a refusal of further equal joins after 14 windows in doubt. It turned away a witness that had reported everything, so we dropped it. A witness avoids all this by giving `stay`, as the stock one does.

**Test.** `TestKnownBugARetriedJoinWithoutANameMarksVerdicts`, `TestKnownBugAWitnessThatKeepsRepeatingItsJoinPutsOffGuiltyVerdicts`, and the twin `TestARetriedJoinWithoutANameSendsWhatASilentStayDoes`.

**Cost.** None, since nothing changed.
