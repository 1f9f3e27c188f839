# R55: the claims of a shard that was down (fixed in part)

What is open here was [fixed at feature level 6](../waiting-for-a-late-shard.md).

**Found by** the developers of splits.

**How it showed.** A backlog of 100 TB in one window was paid in full, where the limit on speed allows 10. Such claims also get the allowance last.

**Cause.** A member's speed was summed only for its three newest windows.

**Fix.** From feature level 5 an older window takes the place of the third, so a backlog's claims add up.

**Test.** `TestSpeedIsLimitedInTheBacklogOfAShardThatWasDown`.

**Cost.** The third newest window's sum is forgotten, and a backlog is not added to the other shards' claims of its window.

**Open.** `TestKnownBugTheClaimsOfAShardThatWasDownGetTheAllowanceLast`. We wrote a twin for it, and its reviewer refused that: putting off only the allowance until the shard returns would be right in both histories.

**What failed.** A prototype left a member's findings in the inbox, from the first that has excused bytes, until the shard was back. In 500 random windows of four torrents with one late, the award then differed from the timely order's in none, against 51, and a verdict in 6, against 77. Those six are left because a backed claim that goes first enlarges the allowance.
But it stops those members' verdicts and credit for the whole outage, and for as long again as the outage puts that shard's windows off. In an hour of a simulated community that is 9% of the members who upload, and 25% in `hard`. `TestOneShardDelaysTheOthersVerdictsOnlyForAWhile` forbids that, so the prototype was dropped. Moving the allowance afterwards would take credit back.
