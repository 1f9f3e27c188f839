# Pauses that all nodes share kept one out of service for good

**Found by** CI, on a heavily overloaded machine.

**How it showed.** `TestANodeWithAFullDiskPassesRequestsOnAndRecovers` waited 60 s for a node that was ready, linked, caught up and never found sick, and still out of service. The full and slow disks had no part in that.

**Cause.** Two rules took one late echo for a choked link, although any pause of 200 ms makes every link late, also a pause of the node itself or of all.

- A node that had withdrawn, as it does for 10 s after one backlog, began those 10 s again on each tick on which no link was prompt. One pause in every 10 s kept it out. That gives the state which CI printed.
- A finding against a node on probation was kept until the link had been prompt for 3 s on end. Pauses that came more often kept a cured node sick, out of service and without shards. The test of the first rule turned this one up.

**Fix.** Only having no link at all prolongs a withdrawal; a backlog or a majority's finding still does so in its own right. While none of a node's links is steady, it drops a finding once the link no longer stands out, has held for 8 s and has no backlog.

**Cost.** During an overload that all share, a node whose link is choked without breaking or standing out may return to service sooner. It stays on probation.

**Tests.** `TestSharedPausesDoNotProlongAWithdrawal` and `TestSharedPausesDoNotProlongASickness` in `internal/faultsim` fail without the fix, and the first ends in the state that CI printed. `TestLinksThatKeepBreakingProlongAWithdrawal` and `TestAChokedNodeStaysOutOfService` hold what the two rules are for.

**Not shown.** The CI run logged no reason for its withdrawal. Beside 12 and 60 busy loops on one core, 54 runs of that test's cases without the fix had no withdrawal at all, so the order of events was forced only in the simulator.
