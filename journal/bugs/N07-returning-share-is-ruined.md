# N7: a share that returns has its backup ruined

**Found by.** The tester of faults from public reports.

**How it showed.** A share was unmounted, the follower was restarted and began a backup on the mount point, and the share returned. The follower replaced the real `head.json`, and nothing could be restored.

**Cause.** Only writers' names were compared. Upkeep had the same fault, and would have deleted the real bases as unused.

**Fix.** A follower replaces a head that is not its last only if the store has its last segment. Otherwise it takes its stray segment back, and waits if the place is empty or goes on with the backup that is there. Deletions list first, and then check that the head is still theirs. A base is complete only if the store lists all its objects.

A check before the write would leave a race with the mount. So the segment and the check come between making the head's temporary file and renaming it, and that rename fails if the disk has changed. Holding the folder open was rejected, since it would block unmounting. Inode numbers were rejected, since some network file systems change them.

**Test.** `TestAShareThatReturnsKeepsItsBackupAndGetsTheRest`, `TestUpkeepDeletesNothingFromAShareThatReturns`.

**Cost.** One listing for each base, and one read of the head for each 100 deletions. A follower whose backup was deleted on purpose now waits, and must be restarted.
