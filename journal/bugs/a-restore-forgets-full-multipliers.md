# A restore kept only multipliers under 100%

**Found by** the tester of the operator's tools.

**How it showed.** A member's multiplier was 100% or 150% in the backup, and 200% at the restore. A download of 1,000 MiB across it was charged 2,000 MiB, though the manual promises the lower of the two.

**Cause.** `NoteRestore` took 100% for the highest multiplier, and left out the rest to save room.

**Fix.** It keeps the multiplier of every unfinished download. Taking a missing entry for 100% would have been smaller, but wrong for a peer that was complete in the backup.

**Cost.** For three days after a restore, a shard's memory and snapshots hold one entry for each download that was unfinished, as they did after a backup in a site-wide freeleech. That was not measured.

**Test.** `TestADownloadAcrossARestoreIsChargedByTheLowerOfTheBackupsRuleAndTodays` in `internal/core/torrent`.
