# A restored cluster charged a free download before the site could repeat the rule

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** the third tester of the operator's tools.

**How it showed.** A freeleech began after the backup. A client had been retrying through the outage, was served as soon as the nodes started, and was charged 6 GiB for good.

**Cause.** The site can repeat its changes only once the cluster serves, and one announce settles the whole gap.

**Options.** None but the last was built.

| option | why not |
| --- | --- |
| Serve nobody until the move ends | The release promises that known members are served, and rehearsals and drills rely on it. |
| Charge nothing for the gap | Up to a day of downloads would be free. |
| Count the download, and charge it later | The later multiplier comes only with a further announce, which a client that stops never sends. |
| **Tell just those downloads to try again** | Built. |

**Fix.** While the cluster is moving in, a shard refuses an announce that would be charged for a download across the restore. The wait ends half an interval after the restore,
because a later report would no longer back its uploaders' claims. A bridge ends the move in about a minute.
The tester of the change found that a backup of level 2 serves for a second or two before the switch. Until then the node itself refused every charged download.
That at first held for any cluster of level 2 that was moving in, for as long as one node lacked the upgrade, which the next tester showed. It then needed a restore, and went when [`restore` took over the switch](an-old-backup-is-served-by-old-rules.md).

**What is left.** A `stopped` is served, since no client would send it again, and a rule that is repeated later than that comes too late. Upload across the restore has the backup's multiplier until the rule is repeated.
`TestKnownBugADownloadUnderALostRuleIsCharged` shows a rule that the restored cluster does not have.

Three changes for that were run on a shard. A download of 1 GiB is reported just after the restore, and the site repeats its rules four intervals later.

| change | it mends | it breaks |
| --- | --- | --- |
| Refuse the `stopped` too | Nothing is charged. | The download is never counted, with or without a freeleech, and its seeder is backed for nothing. |
| Wait until the move ends | A client that runs on is not charged. | Its seeder is backed for nothing, also without a freeleech. A `stopped` is still charged. |
| Charge nothing across the restore while moving in | Both are free. | So is every download that had no freeleech. |

Each spoils the common case for the rare one, so none was kept. One exact way was not built: the shard keeps such a download from the ledger until the move ends, and then asks the directory for its multiplier.
It needs new state and a command, and would deliver downloads after a bridge has reconciled its totals.

**Cost.** One byte in each logged announce. Leechers get no peer list during the wait.

**Test.** `TestADownloadAcrossARestoreWaitsForTheSitesRules` in `internal/core/torrent`.
