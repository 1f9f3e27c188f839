# R51: a repeated join without `stay` marks complete verdicts (no fix)

**Found by** the property tests of joins.

**How it showed.** The claims between a join and its retry read `insufficient_evidence`.

**Cause.** A first stay that crashed with its reports sends the same events, and the second promise makes that one owed.

**No fix is possible,** short of refusing joins that the manual allows. A witness avoids it by giving `stay`, as the stock one does.

**Test.** `TestKnownBugARetriedJoinWithoutANameMarksVerdicts`, `TestKnownBugAWitnessThatKeepsRepeatingItsJoinPutsOffGuiltyVerdicts`, and the twin `TestARetriedJoinWithoutANameSendsWhatASilentStayDoes`.

**Cost.** None, since nothing changed.
