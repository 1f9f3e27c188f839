# N12: a bucket that keeps versions stops the backup

**Found by.** The testers of outside services and of faults from public reports.

**How it showed.** `head.json` gained a version each second, until the store's cap refused it.

**Cause.** The head is the one object that is replaced.

**Fix.** Once a read has shown that the bucket keeps versions, the follower deletes the head's old ones after every eighth attempt to write it. That also frees a backup that is at its cap. Every segment has a copy of its head, so nothing is lost.

A bucket that forbids this, as with an object lock, gets a warning, and can still reach a cap. Writing the head under new names would mend that too, but changes the format.

**Test.** `TestABucketThatCapsVersionsDoesNotStopTheBackup`, `TestAnS3BucketDropsOnlyAnObjectsOldVersions`.

**Cost.** In such a bucket, a deletion each second and a listing every eight. The follower's key needs those rights.
