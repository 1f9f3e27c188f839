# N131: a stray backup on the mount point hides every later unmount

**Found by.** The tester of this round's fixes to backups.

**How it showed.** A follower had once started before its share was mounted. At the next unmount it went on with that backup, and the lag read 1 s.

**Cause.** The fix of N7 resumed whichever backup was there.

**Fix.** The follower counts the mounts on its folder's path, and waits if there are fewer than when it began. Preferring the older backup was rejected, since the stray one may be the older. Only Linux tells the mounts. A follower that starts while the share is away still cannot know.

**Test.** `TestAFollowerNeverLeavesAnUnmountedShareForAStrayBackup`.

**Cost.** None.
