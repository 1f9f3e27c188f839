# N126: one late write of `head.json` ends the backup

**Found by.** The tester of the operator's tools.

**How it showed.** A write got a 504, was repeated, and reached the store while the follower was restarting. Every start then said "follow to a new place".

**Cause.** A head that is older than the segments beside it was final. The follower cannot read the later heads in those, since it has no private key.

**Fix.** If the head is at most 900 segments old, the follower goes on from it under a later name, and copies those entries again. Readers pass over an earlier writer's segments beyond the head. A conditional write would prevent the fault, but folders and some S3 servers have none.

Until a follower has run, `restore` still wants `--allow-gaps`, and then restores everything.

**Test.** `TestAFollowerGoesOnAfterAHeadThatArrivedLate`, `TestAFollowerLeavesABackupAloneWhoseHeadIsFarTooOld`.

**Cost.** If the follower was also away for too long, the gap begins at the late head.
