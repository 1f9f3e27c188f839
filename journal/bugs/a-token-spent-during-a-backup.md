# A download that spent its token during a backup was charged after the restore

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** the fifth tester of the operator's tools.

**How it showed.** 400 members downloaded 8 GiB each under a token that ends at the snatch. A backup took 3.5 s, and after its restore 10 of them were charged in full. Over a slow link 44 were.

**Cause.** The directory is copied last. So the torrent shard's copy had the unfinished download, and the directory's no longer had the token. Any other freeleech that ended in those seconds did the same, and so did a salvaged directory that ended after a torrent shard.

**Fix.** A backup also copies the directory before all else, and `salvage` keeps it as it was at each torrent shard's end. A restore takes the lower multiplier of the two copies. With the tester's script 190 downloads ended during the backup, and none was charged.

At first `salvage` kept one copy, from the earliest end. The tester of the change showed that one old shard then revived an ended freeleech on all the others: 27 of 27 downloads were free.

A token that was granted and spent between the two copies was still lost. The shard's copy has the multiplier of each download's latest claim, so `restore` now takes that too, if the claim was made since the backup began.
At first that was judged by the backup's date, which is in whole seconds of one node's clock. The tester of the change ended a freeleech in the same second, and 1 GiB stayed free.
The manifest now names the backup's lease, which each shard has dated by its own log. Taking older claims as well was tried, and made a download free whose token had ended before the backup, in two of the tests below.

**Cost.** A backup holds the directory's snapshot twice, and a restore loads both. The file's version is unchanged, and earlier releases pass over the new entry and the lease.

**What cannot be mended.** A backup of an earlier release has one copy. If the download's latest claim is older than the backup, a token that was spent meanwhile gives the same file as one that the site removed just before,
since the audit log does not name the tokens of a batch. The right charges are nothing and everything. `TestKnownBugATokenThatNoCopyOfTheDirectoryHasIsLost` shows it. The same goes for a salvaged directory whose snapshot is past the shard's end.

A token that is granted after the backup began, and under which no shard's copy has a claim since its lease, is a [lost rule](a-download-across-a-restore.md) like one that is granted a second later.

**Tests.** `TestADownloadThatSpendsItsTokenDuringABackupStaysFree`, `TestADownloadWhoseTokenIsGrantedAndSpentDuringABackupStaysFree` and `TestASalvagedDownloadIsFreeIfItsTokenOutlastedItsOwnShard` in `internal/backup`.
