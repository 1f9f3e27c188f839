# N163: after a restore, a torrent that the site had deleted was served

**Found by.** The tester of the fixes for moves and bridges. It came with the fix of N81, and was never released.

**How it showed.** Gazelle deleted a torrent by a call, and an earlier backup was restored. Announces on it were acknowledged after the bridge had ended the move.

**Cause.** The bridge waited ten minutes before it deleted any torrent that the site's table lacked, even one that a call had deleted.

**Fix.** Such a torrent does not wait. The note of a deletion now stays for 30 days, since a restore seldom comes within the two minutes of other notes. It goes sooner if the site's table has the row.

Deleting every lacked torrent at once after a restore was rejected, since the site's database may be loading from a dump at just that time.

**Test.** `TestARestoreBringsBackNoTorrentThatACallHasDeleted`.

**Cost.** Each pass reads one row for each deletion of the last 30 days. An older deletion, or one that an earlier release passed on, still waits ten minutes.
