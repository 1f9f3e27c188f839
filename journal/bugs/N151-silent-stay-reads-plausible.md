# N151: a claim in a silent stay under a reused peer id read plausible

**Found by** the tester of these fixes, on real processes.

**How it showed.** In both histories of N44, a member in good standing got `plausible` with no wait, while a whole stay was unreported.

**Cause.** The first fix of N44 withheld only `guilty` and convictions, so that every retry would stay harmless.

**Fix.** The other stay is now owed, unless the session's reports cover both joins by a clock that seems right. A join ahead of an overdue final report no longer passes for a backlog.

**Test.** `TestASilentStayUnderAReusedPeerIDIsWaitedFor`.

**Cost.** A witness without `stay` that retries a join marks that time's verdicts, if its clock is wrong or its reports begin after the first attempt. The stock witness is not affected.
