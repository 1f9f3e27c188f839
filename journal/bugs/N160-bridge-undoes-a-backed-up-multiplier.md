# N160: a bridge replaces a backup's multipliers with older ones

**Found by.** The tester of the bridges' fixes.

**How it showed.** Staff ended a freeleech while the bridge was down, and took a backup. After its restore the bridge turned the freeleech on again.

**Cause.** The fix of N120 repeated the multipliers that the bridge had last seen, however long ago.

**Fix.** The bridge also stores when it saw each, and repeats only those that it saw after the backup's moment. A backup file now keeps the milliseconds of that moment. The first time is by the bridge's own clock, so one that is ahead by more than its absence could still do this.

**Test.** `TestABridgeThatWasAwayLeavesABackupsNewerMultipliers`.

**Cost.** The bridge stores a time with each multiplier.
