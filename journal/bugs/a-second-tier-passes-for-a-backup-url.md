# A second tier passed for a backup URL

**Found by** the developer of [the tracker id](../tracker-id.md), with stock Transmission across an upgrade, before any release had it.

**How it showed.** Two tiers started at level 2, and a recheck came soon after the switch. 9.3 MB counted of 8.5.

**Cause.** The chain had not seen the two starts. It took the second tier's `stopped` for the first's next run, sent to a backup URL.

**Fix.** An announce whose own line reaches the mark follows no other URL's.

**Test.** `TestASecondTierIsNoBackupURLAfterTheSwitchOfLevel` in `internal/core/torrent`.

**Later.** [Placing by heads](../placing-transmission.md) fixed the tiers whose announces had only been repeats. Where a launch's start is repeated at a second URL a moment later, and the first then has no id, they are one tier: `TestTheURLWhoseFirstReplyWasLostTakesALaterRunsStopped`.
