# F82: after a restore the bridge ends the move too early

**Found by.** The tester of the bridges.

**How it showed.** Members and torrents that the site had called about in the last two minutes were refused for good, or served without rules.

**Cause.** A pass left such subjects out, and the move ended all the same. Only the bridge that read the feed's `restored` page knew to end it.

**Fix.** No subject is left out any more. See [calls and passes](../calls-and-passes.md). Any bridge that finds the cluster moving in sends everything, and ends the move after a whole pass.

**Test.** `TestARestoreRepeatsNoSnatchAndLoadsWhatWasJustCalledAbout`.
