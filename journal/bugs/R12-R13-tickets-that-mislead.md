# R12 and R13 (N189c): a ticket proves a reset that there was not

**Found by.** The developers of level 4, and for N189c the tester of the counter.

**How it showed.** Two deaf machines at one endpoint count about 7% too much. A request that is retried unchanged after the `stopped`, and follows its redirect, counts 1,428 for 768.

**Cause.** Both break an axiom (Sharing and Patience), and a fall with a ticket proves a reset with no start.

**Fix.** None yet. A remedy to try is to require a start for a ticket too, which loses the runs whose start is lost.

**Test.** `TestKnownBugTwoDeafMachinesAtOneEndpointCountTooMuch` and `TestKnownBugAnOldRequestThatFollowsItsRedirectCountsAgain`.

**Cost.** None.
