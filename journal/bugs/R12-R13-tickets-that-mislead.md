# R12 and R13 (N189c): a ticket proves a reset that there was not

**Found by.** The developers of level 4, and for N189c the tester of the counter.

**How it showed.** Two deaf machines at one endpoint counted about 7% too much. A request that was retried unchanged after the `stopped`, and followed its redirect, counted 1,428 for 768.

**Cause.** Both break an axiom (Sharing and Patience), and a fall with a ticket proved a reset with no start.

**Fix.** Without a start, one fallen reading's ticket shows nothing (`proof/series_tickets.go`). A second must go on from it over a patience later, with no announce of the old run between them. A client that follows the redirect of a known copy is redirected no more, and a leecher's start is not believed if `left` is back where the running run began.

**Still open.** An old `started` that follows its redirect is just what a client sends after a crash, and so is a second machine's. With a fifth of all requests late and a fifth repeated, and each following its redirect, 136 of 1,500 histories of one run were still too high. Believing no such start unless the next counter falls would end most of those. It would lose a crashed client's run whenever the next one passes it at once, and was not built.

**Test.** `TestAnOldRequestThatFollowsItsRedirectAddsNothing` and `TestARunWhoseStartWasLostCountsOnceItGoesOn`. The rest are `TestKnownBugAnOldStartThatFollowsItsRedirectCountsARunAgain` and `TestKnownBugTwoDeafMachinesAtOneEndpointCountTooMuch`.

**Cost.** A deaf client's run whose `started` is lost counts one announce later, and not at all if it has only one announce and no `stopped`.
