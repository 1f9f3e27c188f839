# N59: verdicts and pay depended on the order of delivery (also R55)

**Found by** the developers of splits, and shown on real processes by the tester of verdicts and credit.

**How it showed.** Two equal clusters of twelve shards got the same announces. The verdicts of 10 to 15 members in 24 differed, and `awarded` by up to 160 MiB.

**Cause.** A finding was judged when its shard delivered it. The first one got the allowance, and moved the priors with which slower shards sealed the same window.

**Fix.** From feature level 5, findings wait in the member shard's inbox until no torrent shard owes one of that window, and are then judged by window and torrent. [The decision](../ordered-findings.md) has the other options.

**Test.** `TestTheOrderOfTheShardsStepsChangesNoHistory` and `TestTheOrderOfDeliveryDoesNotMoveTheAllowance`. `TestTheNumberOfShardsChangesNoVerdict` no longer fixes the order itself. In the tester's script no member differs now.

**Cost.** Every verdict waits for the slowest shard's, and up to a quarter of a second more. Windows are therefore finalized over 6.5 s and not 7.5 s. A shard that is down delays the others' verdicts by 5 s and a query's timeout, and one that is slow by up to 30 s.

**What was left.** After that wait the late shard's claims went last, [until feature level 6](../waiting-for-a-late-shard.md).
