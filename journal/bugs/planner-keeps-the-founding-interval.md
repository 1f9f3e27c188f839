# Audits are planned by the founding interval for good

**Found by** the second tester of the operator's tools. Release 79328b7 has it too.

**How it showed.** A cluster founded with 24 s and changed to 3 s planned half a round an interval in place of four. One founded with 2 s and changed to 12 s planned 24.

**Cause.** The workers took their periods once, from the node's settings, which hold the founding interval.

**Fix.** Every worker reads its period from the policy, at least once a second.

**Cost.** None.

**Test.** `TestAWorkerFollowsAChangeOfItsPeriod` in `internal/node`.
