# N12: a bucket that keeps versions stops the backup

**Found by.** The testers of outside services and of faults from public reports.

**How it showed.** `head.json` gained a version each second, until the store's cap refused it.

**Cause.** The head is the one object that is replaced.

**Fix.** Once a read has shown that the bucket keeps versions, the follower deletes the head's old ones after every eighth attempt to write it. That also frees a backup that is at its cap. Every segment has a copy of its head, so nothing is lost.

A bucket may forbid that, as with an object lock. At first that got only a warning. Now the follower writes `head.json` once more, with a flag, and puts its later heads under `heads/WRITER/`, 16 to a name. A follower that takes over still writes `head.json`, so the running one sees that without a listing. Listing each second was rejected, since a locked bucket gathers thousands of delete markers a day.

On MinIO with a compliance lock and a cap of 20, `head.json` ended with 11 versions, the lag was 1 s after 45 s, and the backup verified. A locked backup that is already at its cap cannot take the flag, and needs a new place.

**Test.** `TestABucketThatCapsVersionsDoesNotStopTheBackup`, `TestAnS3BucketDropsOnlyAnObjectsOldVersions`, and those of `internal/backup/locked_test.go`.

**Cost.** In such a bucket, a deletion each second and a listing every eight. The follower's key needs those rights. Without them it reads one more object each second. An earlier release would take such a backup's `head.json` for an old one.
