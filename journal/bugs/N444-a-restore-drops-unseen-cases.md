# N444: a restore dropped every `unseen` case

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** A member with three left the Ghosts page.

**Cause.** The fix of [N243](N243-restore-makes-a-ghost.md) kept only cases with bytes that were seen.

**Fix.** Such a case stays, and is marked so that it can never be charged.

**Test.** `TestARestoreKeepsAnUnseenCaseAndNeverOpensIt`.

**Cost.** What that member hides later on the same torrent goes unseen until the case expires.
