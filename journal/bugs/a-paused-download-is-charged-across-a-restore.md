# A free download that paused between a backup and its restore was charged (partly open)

**Found by** the tester of the operator's tools. It was a regression: 79328b7 charges nothing.

**How it showed.** A client finished a free download after the backup, and was paused and resumed before the restore.

- If the freeleech began after the backup, the client was not told to try again, and 1,000 of 1,000 MiB were charged before the site could repeat the rule.
- If the freeleech was in the backup and had ended since, Transmission 3 was charged in full.
- Transmission 3 also lost its snatch.

**Cause.** The rules for a restore looked at a peer id's record and its counters. A resumed client says `downloaded=0`, and its tracker id carries the bytes.
Transmission 3 also draws a new peer id, so the bytes went to a new record, whose claim began and ended at that moment.

**Fix.** An announce crosses a restore if it echoes an id from before it, and its chain has counted nothing since the backup. It waits for the site's rules if its line passes the mark in downloaded bytes.
The wait also looks at an alias's record and at an unknown peer id's predecessor. For a chain that lies in several records, such an announce's claim begins at the backup, and it is a snatch if it counts a download and lacks nothing.

**Options.**

| option | result |
| --- | --- |
| Date every announce with an old id from the backup | Not built. A client that keeps one id would download for free for three days. |
| Date the first rise of every shared chain | In 68 histories a charge that had been exact became too low. A second tier may echo its old id long after the restore. |
| **Do so only if the id's own totals pass the mark, or the peer id is unknown** | That leaves 20. In the two that were read, a second tier's next announce came under a new peer id. |

**Numbers.** 34,496 generated histories of Transmission, of 23 habits, each had a backup and a restore at random points. The download was free until the restore and charged after it. These include the fix of [the quick restore](a-quick-restore-loses-transmissions-bytes.md).

| histories | before | after |
| --- | --- | --- |
| charged too much | 1,428 | 411 |
| charged too little | 520 | 579 |
| snatch lost | 277 | 10 |
| snatch counted twice | 0 | 0 |
| upload too low | 840 | 788 |
| upload too high | 5 | 5 |

No history's bytes or snatches got worse. The measure takes everything before the first announce after the restore for free, also what that announce does not report.
The 411 are all of clients whose URLs are added, edited or rearranged, or that have a backup URL or a slow one.

**What is left.** Five of the 411 were read. In each, an added tier announced first after the restore. Its counters lack the earlier part of the run, and its announce vouches for the record,
so the first tier's next claim begins after the restore. `TestKnownBugAnAddedURLTakesTheBackupsFreeleechFromTheFirst` shows it.

One change for that was run on the same histories. For one due time after a restore, every announce of a Transmission but a start got the backup's multiplier unless it echoed a newer id.
Those that were charged too much fell from 411 to 156, or from 150 to 41 GiB. But 1,364 that had been exact were charged too little, and all that was not charged rose from 298 to 883 GiB. It was not kept.

**Cost.** More leechers wait during the move. Transmission tries again after 20 seconds, and then after five minutes.

**Tests.** `TestAPausedDownloadAcrossARestoreWaitsForTheSitesRules`, `TestAPausedDownloadKeepsTheBackupsFreeleechOnlyAcrossTheRestore` and `TestAPausedDownloadCountsOnceAcrossARestore` in `internal/core/torrent`
try every pair of points for the backup and the restore. `TestAnOldTrackerIDDatesNoLaterDownloadFromTheBackup` holds the two limits.
