# N13: a directory without a leader stops all copying

**Found by.** The tester of backups.

**How it showed.** Two of the directory's voters died. Healthy shards acknowledged announces for 4 s more, and the restore lacked 30 of them.

**Cause.** The follower's token was checked behind a barrier on the directory.

**Fix.** `GET /v1/backup/log` trusts the node's copy of the directory for as long as announces do, and for 6 s more.

**Test.** `TestAFollowerIsServedWithoutTheDirectoryOnlyUntilTheLeaseEnds`.

**Cost.** On a node that is cut off from the directory but reaches other shards, a revoked token can read the logs for up to 10 s.
