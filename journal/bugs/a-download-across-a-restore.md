# A download across a restore was charged by today's rule (partly open)

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** the tester of the operator's tools.

**How it showed.** A member took 8 GiB on freeleech after the backup, and its client kept running. The freeleech was over by the restore, and the client's next announce was charged for all of it.

**Cause.** A rise across the time that a restore lost was an ordinary one.

**Fix.** `restore` gives each torrent shard the multiplier that every unfinished download had at the backup, where that is under 100%. The first claim across the restore is charged by the lower of that and today's. Only a peer that the backup knows has such a claim, so the backup's rule is the likeliest one under which the lost cluster took it.

At first that needed a backup of level 3, as the second tester of the operator's tools found. [`restore` now raises the level first](an-old-backup-is-served-by-old-rules.md). `TestABackupOfAnEarlierLevelKeepsADownloadsFreeleech` shows it.

**Cost.** If a freeleech ended in the lost time, what such a peer took after its end is free too. Its uploaders are then paid by the rules for free downloads, so nothing is minted.

**What is left cannot be told apart.** In one history a freeleech begins and ends after the backup, and in the other there is none. The backup, today's rules and the client's announce are the same in both, and the right charges are nothing and everything. Charging nothing would make the common history wrong to mend the rare one: after every restore each running download would be free, the site would forgive as much of that member's next download to end level, and its seeders would wait for a good piece from the leecher.

**Tests.** `TestADownloadAcrossARestoreIsChargedByTheLowerOfTheBackupsRuleAndTodays` in `internal/core/torrent`. `TestKnownBugADownloadUnderALostRuleIsCharged` there shows the rest.
