# R12 and R13 (N189c): a ticket proves a reset that there was not

**Found by.** The developers of level 4, and for N189c the tester of the counter.

**How it showed.** Two deaf machines at one endpoint counted about 7% too much. A request that was retried unchanged after the `stopped`, and followed its redirect, counted 1,428 for 768.

**Cause.** Both break an axiom (Sharing and Patience), and a fall with a ticket proved a reset with no start.

**Fix.** Without a start, one fallen reading's ticket shows nothing (`proof/series_tickets.go`). A second must go on from it over a patience later, with no announce of the old run between them. A client that follows the redirect of a known copy is redirected no more, and a leecher's start is not believed if `left` is back where the running run began.

A start that repeats an earlier one, and follows no `stopped`, now proves nothing by its ticket alone. The counters must fall, or the next announce must be timed from that start and not from the announce before, and bring its own ticket back.

**What failed.** Believing no such start lost a run of two recordings of real clients whose `stopped` was refused. Counting the timed announce at once, without its ticket, made 3 of 6,000 late histories too high. Trusting the timer only of measured clients lost the crashed runs of others (N623, found by the tester of the clients, and shown by `TestARestartThatMovesTheTimerCountsWithoutAStopped`). Allowing a fifth of an interval either way lost a restart that closely followed an announce (N722), so an announce that is just on time now settles it. A crashed run is still lost if the next is first heard at a `stopped` that has passed it.

**Still open.** A resent start that also restarts the timer sends just what a resume with a lost `stopped` does, and so can a second machine. No evidence is left to use. One recording of rTorrent, with its ids stripped and its time stretched, is timed from both and now loses a run.

**Test.** `TestAnOldRequestThatFollowsItsRedirectAddsNothing` and `TestARunWhoseStartWasLostCountsOnceItGoesOn`. The rest are `TestKnownBugAnOldStartThatFollowsItsRedirectCountsARunAgain`, `TestKnownBugTwoDeafMachinesAtOneEndpointCountTooMuch` and `TestKnownBugAResumeWithoutAStoppedCanPassForAResentStart`.

**Cost.** A deaf client's run whose `started` is lost counts one announce later, and not at all if it has only one announce and no `stopped`. Deaf clients lose about 0.04 points more of their upload on a network with delays.
