# N21 (R14, N105, N106, N181, N186, N200): a late request makes a total too high

**Found by.** The tester of plain histories, and for the others the testers of the core and of the counter.

**How it showed.** A deaf client reported 100, 200, 300 and 400 MB, the 100 came after the 200, and 600 were counted. N105 is the same before a second echo, N106 with unread redirects, N181 after a resume and N186 after the switch of level. N200 is the same for a partial seed, a `left` that rose and a download that dipped, which our first, narrow rule had let through.

**Cause.** The axiom Grace took every new request for fresh, so a lower counter proved a reset.

**Fix.** Level 5 has no Grace. A client that nothing dates is counted by [the series](../counting-by-series.md), in which only a start begins a run. One case is left: a late announce that follows a start and looks like the next run's in every way.

**Test.** `TestAClientThatNeverResetsIsExactWhateverTheNetworkDoes`, `TestNoDelayOrRepetitionRaisesATotal` and `TestALateRequestAroundAStartCountsOnce`. The rest is `TestKnownBugALateAnnounceCanPassForTheNextRuns`.

**Cost.** See the decision.
