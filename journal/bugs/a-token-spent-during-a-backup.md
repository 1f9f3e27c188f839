# A download that spent its token during a backup was charged after the restore

**Found by** the fifth tester of the operator's tools.

**How it showed.** 400 members downloaded 8 GiB each under a token that ends at the snatch. A backup took 3.5 s, and after its restore 10 of them were charged in full. Over a slow link 44 were.

**Cause.** The directory is copied last. So the torrent shard's copy had the unfinished download, and the directory's no longer had the token. Any other freeleech that ended in those seconds did the same, and so did a salvaged directory that ended after a torrent shard.

**Fix.** A backup also copies the directory before all else, and `salvage` keeps it as it was at each torrent shard's end. A restore takes the lower multiplier of the two copies. With the tester's script 190 downloads ended during the backup, and none was charged.

At first `salvage` kept one copy, from the earliest end. The tester of the change showed that one old shard then revived an ended freeleech on all the others: 27 of 27 downloads were free.

**Cost.** A backup holds the directory's snapshot twice, and a restore loads both. The file's version is unchanged, and earlier releases pass over the new entry.

**What cannot be mended.** A backup of an earlier release has one copy. A spent token leaves no trace in it, not even in the audit log, so it is the same file as that of a member who never had one. The same goes for a salvaged directory whose snapshot is past the shard's end.
Those are [downloads under a lost rule](a-download-across-a-restore.md), and so is one whose token is granted and spent between the two copies. `TestKnownBugATokenThatNoCopyOfTheDirectoryHasIsLost` shows that one.

**Tests.** `TestADownloadThatSpendsItsTokenDuringABackupStaysFree` and `TestASalvagedDownloadIsFreeIfItsTokenOutlastedItsOwnShard` in `internal/backup`.
