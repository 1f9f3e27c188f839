# N501: a repricing's late run took back a promotion that was set after it

**Found by** the tester of the fix of [N490](N490-a-repricing-reaches-a-later-promotion.md), on real processes.

**How it showed.** Staff repriced a period whose end was still to come, ran a double-upload event, and pardoned a member. It had 200 MiB for 300.

**Cause.** A period both named a repricing and chose its mistaken multipliers, so each later run chose anew. N490's fix left out one of the two automatic runs.

**Fix.** The command cuts the period off at the present, once, and every run goes by that part. N490's special case is gone, so an unended period's late verdicts are repriced automatically too. Storing only the cut period was rejected: narrowing its start with the same end would then be refused as an overlap.

**Test.** `TestALateRunOfARepricingCancelsOnlyWhatStaffWereShown`.

**Cost.** Two more reads of the directory for each command, and one more period in each waiting row.
