# F84: after a restore, bytes go to the wrong torrent's history

**Found by.** The tester of the bridges.

**How it showed.** Two torrents with 1,000,000 bytes each showed 2,000,000 and 0.

**Cause.** Repeats were cut by the member's total, from whichever torrent came first.

**Fix.** They are cut by torrent. See [repeats after a restore](../repeats-after-a-restore.md), which has the cost. What a backup of over three days lacks is still cut from any torrent.
A longer log would only move that limit, at 13 million rows a day, and totals by torrent in the ledger were not built. `TestKnownBugABackupOfOverThreeDaysMovesBytesBetweenTorrents` shows it.

**Test.** `TestARestoreLeavesEachTorrentItsOwnBytes`.
