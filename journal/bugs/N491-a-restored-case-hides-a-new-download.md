# N491: a restored case hid a new download

**Found by** the tester of the fix of [N444](N444-a-restore-drops-unseen-cases.md), which brought it, on real processes.

**How it showed.** After a restore, a member with an `unseen` case fetched that torrent anew and reported nothing. No case opened, and its seeder stayed unpaid.

**Cause.** The mark that keeps a restored case from being charged was never cleared.

**Fix.** A start that lacks the whole torrent clears it, if the member has not been shown to have any of it.

**Test.** `TestADownloadThatBeginsAfterARestoreOpensItsCase`.

**Cost.** None is known.
