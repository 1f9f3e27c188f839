# The fix for the deadlocks makes a new one

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** About 1% of the site's transactions that changed a member and then referred to a torrent failed.

**Cause.** A page of peers locked torrents and then members.

**Fix.** Every page locks members first. The same run then had 0 failures of 917.

**Test.** `TestATransactionOfTheSiteOnAMemberAndThenATorrentIsNoDeadlock`.
