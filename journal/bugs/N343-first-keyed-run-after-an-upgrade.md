# N343: a deaf client's first run after an upgrade loses bytes

**Found by.** The [model of the black box](../a-model-of-the-black-box.md), once its traders stopped echoing in upgrades.

**How it showed.** After an upgrade from level 1, 2 or 3, a third of the traders that draw a key for each run ended too low.

**Cause.** The series began without a key, so the next one was not fresh, and that run's download passed for what was on the disk. It also doubted each announce of the inherited run, since it knew only the sum of the earlier runs. A crash then lost the last one.

**Fix.** The earlier counter already says whether a start's key is new, and whether an announce goes on with its run. The series now takes its word.

**Test.** `TestTheFirstRunUnderAFreshKeyAfterAnUpgradeCountsWhole`. None of 1,500 histories of each kind is too low now.

**Cost.** None.
