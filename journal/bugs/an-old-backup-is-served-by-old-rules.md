# A backup of an earlier level was served by that level's rules

**Found by** the fourth tester of the operator's tools.

**How it showed.** A backup of 79328b7 was restored, and clients that had been retrying were served at once. Sixteen had resumed after the backup, and each was counted only above its old total: 0 of 900 MB, or 200 of 1,200.
Four seconds later the same announces counted. A seeder that had stopped also earned the lost time.

**Cause.** The restored cluster switched to level 3 as an upgraded one does, a second or two after it began to serve. Levels 1 and 2 know of no restore, and an announce under them made its peer one that had been heard since.
[Charges](restore-charges-before-the-rules.md), [expiry](old-backup-expires-held-bytes.md) and [multipliers](a-download-across-a-restore.md) each had a special case for those seconds.

| option | verdict |
| --- | --- |
| Refuse announces until the switch | A fourth special case, in the node and again in the shard, which switches later. Reports, imports and windows would still meet the old rules. |
| **Switch in `restore`** | Chosen. An old backup becomes the one that its cluster would have made just after an upgrade. |

**Fix.** `restore` applies the switch's own commands to each group, as one entry after the backup's last. It also counts the last day's convictions towards the limit, as the live switch does. The three special cases are gone.
So a restored cluster cannot be held at an earlier level. One that 79328b7 has restored can, by a node that is not upgraded, and nothing waits in it now.

**Cost.** The restore loads the directory twice.

**Tests.** `TestAResumeAfterABackupOfAnyLevelCounts` and `TestAReleasedBackupIsRestoredAtThisLevelWithItsConvictionsCounted` in `internal/backup`. `TestReleasedDataOpensAndReplays` restores and replays a backup of each release.
