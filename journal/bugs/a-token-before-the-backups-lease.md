# A token that came before a backup's lease was lost

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** the tester of the port's waits, in the mend of [the token that is spent during a backup](a-token-spent-during-a-backup.md).

**How it showed.** A backup was read slowly. A token was granted and used while the earlier directory was being written, and the restored cluster charged the download. Four of ten cases failed.

**Cause.** A restore takes later terms only from claims since the backup's lease, and the earlier directory was cut and written before that lease.

**Fix.** The earlier directory is cut after the lease is taken, and still before any shard. Its copy now counts towards the five minutes for which the shards are held. All ten of the tester's cases pass.

**Test.** `TestATokenThatIsGrantedJustAfterTheEarlierDirectoryIsKept`, in `internal/backup`.
