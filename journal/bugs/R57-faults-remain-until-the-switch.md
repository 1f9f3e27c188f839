# R57: the release's faults remain until the switch (open)

**Found by** reading the changelog.

**How it showed.** At level 4 the order of delivery paid 200 MiB too much, and the switch left that.

**Cause.** Replicas of both releases must get the same state from one log, and a member's credit never goes backwards.

**No fix.** Either remedy would break one of those promises, so none was built. Staff can correct a member by hand.

**Test.** `TestKnownBugWhatAnEarlierLevelPaidWronglyStaysPaid`.

**Cost.** None, since nothing changed.
