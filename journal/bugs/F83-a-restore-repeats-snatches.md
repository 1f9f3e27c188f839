# F83: a restore writes Gazelle's snatches twice, and ends unused tokens

**Found by.** The tester of the bridges.

**How it showed.** `xbt_snatched` had 20 rows for 10 snatches, and a token bought since was expired.

**Cause.** The feed sends its last day again. The bridge cut the repeated bytes, but not the snatches or the held bytes.

**Fix.** All figures of a transfer are netted against what was written for its torrent. Two snatches of one member and torrent in one page now make two rows too. See [repeats after a restore](../repeats-after-a-restore.md), which has the cost.

**Test.** `TestARestoreRepeatsNoSnatchAndLoadsWhatWasJustCalledAbout`.
