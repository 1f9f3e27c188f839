# F84: after a restore, bytes go to the wrong torrent's history

**Found by.** The tester of the bridges.

**How it showed.** Two torrents with 1,000,000 bytes each showed 2,000,000 and 0.

**Cause.** Repeats were cut by the member's total, from whichever torrent came first.

**Fix.** They are cut by torrent. See [repeats after a restore](../repeats-after-a-restore.md), which has the cost. What a backup of over three days lacks is still cut from any torrent.
A longer log would only move that limit, at 13 million rows a day. [Totals by torrent](../repeats-after-a-restore.md) have since ended it.

**The last attempt** merged what leaves the log into one row for each torrent and period. A row that spans the backup got a share of what the member's totals had lost. It ran in a model around the bridge's own `books`,
with 300 members and a backup of seven days. The figures are the differences by torrent from a log that is never trimmed, as a share of the lost bytes, for upload and then download.

| what is kept | every client still runs | half of the torrents are counted again | rows for good, for each member, after ten weeks |
| --- | --- | --- | --- |
| Nothing, as today | 0 and 0% | 35 and 26% | 0 |
| A row for each torrent | 32 and 0% | 24 and 0% | 54 |
| A row for each torrent and week | 5.5 and 0% | 3.9 and 0% | 334 |
| A row for each torrent and day | under 0.1% | under 0.1% | 691 |

A row for each torrent makes the plain case worse. The others are a longer log, which grows without end in the site's database and is still not exact. None was merged.
Totals by torrent in the ledger would be exact only for backups that are taken from then on, and were not built.

**Test.** `TestARestoreLeavesEachTorrentItsOwnBytes`.
