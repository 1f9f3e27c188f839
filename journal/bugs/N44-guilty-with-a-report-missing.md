# N44: a verdict was guilty while a report was missing (also R50)

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** A scripted witness used one peer id for two stays, and never reported the first. A convicted member's claim in that stay read `guilty`.

**Cause.** With a wrong clock, or within 2 s, the second join sends exactly what a retry does, and was taken for one.

**Fix.** Such a session's time is now in doubt, from its opening until a deadline after the last equal join. A claim in that time convicts nobody, and a convict's reads `insufficient_evidence`.

Two other remedies were weighed, and not built. Refusing joins without `stay` breaks documented use. Marking every verdict and waiting for the deadline makes each lost answer to a join cost honest members a verdict, although a retry is promised to be harmless, and no later event can end that wait. Only `guilty` is unsafe in one of the two histories, so at first only that was withheld. That was too little: see [N151](N151-silent-stay-reads-plausible.md).

**Test.** `TestAJoinThatPassesForARetryLeavesItsTimeInDoubt` and `TestAReportInDoubtCostsNoCreditAndMakesNobodyGuilty`.

**Cost.** A retried join without a name or an assignment delays a forfeit or a conviction to the member's next verdict. Credit stays stopped meanwhile. The black box therefore no longer expects `guilty` of a trial whose join it sent twice.
