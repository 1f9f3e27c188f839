# S3. Restarts made old disks forget that they were behind their backup

**Found by** its author, who listed it in [old disks and the backup](../old-disks-and-the-backup.md).

**How it showed.** Most disks went back to older copies, and the follower kept them down. A restart of all nodes without the follower let them go on without their last writes.

**Cause.** The follower's positions were only in memory.

**Fix.** A disk that is found to be behind notes the positions, and compares them again at each start. So one current disk that is put back ends the wait by itself, which a flag would not allow. A vouch is taken once the nodes have restarted without the follower, for a backup that is lost.

**What is left.** Nothing tells if the follower is away for the first 10 s, if only the last second is lost, or if the copies are from before the first follower. The disks are then those of a power cut.

**Test.** `TestOldDisksStayBehindTheirBackupThroughRestartsWithoutItsFollower` in `internal/faultsim`.

**Cost.** To go on without the lost writes takes a vouch on each node. It needs feature level 7.
