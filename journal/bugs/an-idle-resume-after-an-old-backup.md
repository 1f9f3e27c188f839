# An idle client that had resumed after an old backup lost its later upload

**Found by** the fourth tester of the operator's tools.

**How it showed.** A backup of 79328b7 had a run that began idle and reached 1,000 MB. The client resumed, the backup was restored, and it announced 0, 0, 1,100 and 1,200 MB. The cluster counted 200.

**Cause.** Its idle announce was just like one of the old run, so it passed for a copy. That opens no run, and got no `tracker id`. A backup of level 3 is spared, since its clients have an id already.

**Fix.** After a restore, an announce below the old counters gets an id that starts from its own. Nobody reads the reply to a copy, so that id comes back only from a client that has resumed.
Real libtorrent was then counted 12 of 12 MiB, and 8 before. Real Transmission was exact both times.

**What is left.** A client that echoes nothing sends the same requests as one whose old announce is replayed, and the lower total counts. That is [the restart that looks like a replay](K03-restart-looks-like-a-replay.md).

**Cost.** None.

**Tests.** `TestAClientThatResumedAfterABackupWithoutIDsKeepsItsLaterUpload` and `TestACopyOfAnIdleAnnounceAfterARestoreOpensNoRun` in `internal/core/torrent`.
