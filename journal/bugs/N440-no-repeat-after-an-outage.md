# N440: a repricing stopped asking for a repeat after an outage

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** 1,000 MiB stayed paid for 100.

**Cause.** The reply went by the wall clock, while an outage puts verdicts off.

**Fix.** The shards are asked whether the period has all its verdicts. Until it has, the reply says so, and each member shard keeps the order. The round of automatic actions then runs it again. This also ends R63's need for a second run.

**Test.** `TestARepricingRunsAgainOnceItsPeriodHasAllItsVerdicts`.

**Cost.** That round takes as long as the repricing, and its other actions wait.
