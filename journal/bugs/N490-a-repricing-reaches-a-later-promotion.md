# N490: a repricing took back a promotion that was set after it

**Found by** the tester of the fix of [R63](R63-withheld-upload-keeps-a-mistaken-price.md), which brought it, on real processes.

**How it showed.** Staff repriced a period whose end was still to come, and then ran a double-upload event. Its seeder fell from 200 to 100 MiB.

**Cause.** The automatic second run covered the whole period, with multipliers that no reply had listed.

**Fix.** At first a period that had not ended got no such run. That missed the run for withheld upload, so [N501's fix](N501-a-late-run-takes-back-a-later-promotion.md) replaced it. Refusing such a period would break what the fifth release allows.

**Test.** `TestARepricingLeavesAPromotionThatIsSetAfterIt`.

**Cost.** It is N501's.
