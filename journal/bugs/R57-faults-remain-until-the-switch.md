# R57: the release's faults remain until the switch (open)

**Found by** reading the changelog.

**How it showed.** At level 4 the order of delivery paid 200 MiB too much, and the switch left that.

**Cause.** Replicas of both releases must get the same state from one log, and a member's credit never goes backwards.

**Two attempts failed.**

- We applied the new order at level 4 too. The test's member was then paid rightly, but the release's recorded logs gave other snapshots and histories (`TestLevel4AppliesALogAsTheFifthReleaseDid`). Replicas would part during an upgrade.
- We judged a member's recorded steps again, in level 5's order, to find a correction for the switch. That gave 2,100 MiB for 2,300, and with the multipliers swapped 2,300 for 2,100. Either order was within the release's rules, so it moves pay at random.
  It cannot mend a total that was counted wrongly, since the history has no announces to count again.

Staff can correct a member by hand.

**Test.** `TestKnownBugWhatAnEarlierLevelPaidWronglyStaysPaid`.

**Cost.** None, since nothing changed.
