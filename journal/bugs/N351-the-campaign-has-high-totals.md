# N351: the manual's campaign has totals that are too high

**Found by.** The developer who brought the check of 2% lost upload back into CI.

**How it showed.** `TestBothCountersOnGeneratedHistories` with `-compared 20000` failed on nine seeds, all with late requests. One was of a Transmission 4 that echoes. Eight were of deaf clients, and one of those counted double. The counters of levels 3 and 4 are too high on none of them.

**Cause.** CI ran 120 histories for each row, and the whole campaign had not been run at level 5. A client whose late requests leave three redirects unanswered is counted by [its series](../counting-by-series.md), which took late announces for a further run's.

**Fix.** The third attempt there, and [N324](N324-a-resumed-peer-passes-for-a-row.md), mend six of the nine. Three are open, and no change was tried for them. In the first, a client that keeps its totals has its first `started` and an earlier `stopped` arrive after its last `stopped`, which is what a reset sends. In the second, a WebTorrent's copy that is 20 minutes late adds a run. In the third, a client that rotates its key in mid-run has part of a run counted again at its next start.

**Test.** `TestTheseGeneratedHistoriesWithLateRequestsAreNotTooHigh`, and `TestKnownBugAFewGeneratedHistoriesWithLateRequestsCountTooMuch`. CI now runs 2,000 histories for the rows that have a target.

**Cost.** CI takes about a minute more of one core.
