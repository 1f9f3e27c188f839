# After a restore a member that the backup lacks keeps pending

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** The query for going back never gave 0.

**Cause.** Only members with an account in the ledger are sent again.

**Fix.** The page that reports the restore zeroes `pending` and `held` first.

**Test.** `TestARestoreLeavesNothingPendingThatItLacks`.
