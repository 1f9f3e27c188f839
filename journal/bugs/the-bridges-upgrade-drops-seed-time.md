# The bridge's upgrade dropped some of UNIT3D's seed time

**Found by** a tester of the clients and connectors. It came with [an earlier fix](seed-time-is-lost-while-no-bridge-runs.md), and was never released.

**How it showed.** After an upgrade from 79328b7 under load, 117 of 561 rows of `history` had too little `seedtime`. In a scripted case 5,000 s became 4,000.

**Cause.** The first estimate reaches back to the last announce that the old bridge wrote. The next transfer replaced all of it, but a transfer is cut to the time since the upgrade. So each seeding row lost up to an interval, and the time without a bridge.

**Fix.** The part of a gap that lies before the upgrade is written, and left out of the estimate.

**Cost.** On a site that was upgraded, a page of peers has one more statement.

**Test.** `TestSeedTimeBeforeTheBridgesUpgradeIsKept`.
