# N125: erased names and passkeys outlive the retention

**Found by.** The tester of the operator's tools.

**How it showed.** Long after every moment with an erased member had expired, the first base's history still had its names and passkeys.

**Cause.** Later bases went on using that part, whatever had been deleted from it. The test of erasures had so little history that each base copied it anew.

**Fix.** Before it uses the directory's earlier parts, a base reads the deletions since. After an erasure it copies that history whole.

**Test.** `TestAnErasedMembersEditsLeaveTheBackupThoughTheHistoryIsLarge`.

**Cost.** The directory's new history is downloaded twice, and the base after an erasure copies every torrent file again.
