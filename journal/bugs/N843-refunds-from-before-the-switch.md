# N843: a nearby change lessens the refund of a download from before the switch (open)

**Found by** the tester of the fixes of prices, across an upgrade.

**How it shows.** A true change of multipliers 18 or 66 minutes before a blunder left a download that level 4 had charged without a refund. The manual said two minutes.

**Cause.** Level 4 kept no dated bills. Its transfers are compared with all the multipliers around the blunder, and get the smallest refund that those allow. This is the rest of R63, with a wider reach.

**Not fixed.** The manual now gives that reach. A transfer's own time could narrow it, which was not tried.

**Test.** `TestKnownBugANearbyChangeLessensARefund` shows the kind, at level 5. The wider reach has no test of its own.

**Cost.** None, since nothing was changed.
