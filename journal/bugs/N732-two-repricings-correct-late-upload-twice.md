# N732: two repricings both corrected late upload

**Found by** the tester of [N691's fix](N691-bytes-that-count-late-miss-their-repricing.md), which brought it, on real processes.

**How it showed.** Upload waited from a blunder of 1000%, and counted beside a second blunder. Each was repriced, and the seeder ended at -32.5 MiB for 52.

**Cause.** A repricing corrects every claim around its period, whatever made its worth wrong. The first had corrected that claim too.

**First fix.** A repricing left a later claim alone if its multiplier had any other value until its verdict was due. But a second period that began over an hour before its blunder still took in that claim, and real processes ended at -38 MiB for 52.

**Fix.** A repricing leaves out the claims that were priced before their pair's first mistaken multiplier. From feature level 5, a claim beside another change is [divided by its recorded multipliers](../repricing-beside-other-changes.md), and each part belongs to one span of time. Both cases now end at 52 MiB on real processes.

**Tests.** `TestLateUploadBesideASecondBlunderIsCorrectedOnce`, `TestAWidePeriodLeavesUploadThatWasCountedBeforeItsBlunder` and `TestLateUploadIsCorrectedOnceAtAnyDistanceFromAWidePeriodsBlunder`.

**Cost.** A repricing asks the directory once more for each member and early window of a wide period.
