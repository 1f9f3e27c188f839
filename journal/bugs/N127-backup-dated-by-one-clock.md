# N127: a backup file is dated by one node's clock

**Found by.** The tester of the operator's tools.

**How it showed.** The sending node was ten minutes fast, and so was `restored_to`. A bridge then charged a download that a token had made free.

**Cause.** `Take` used the wall clock.

**Fix.** The date is the latest stamp among the copies, less the time that had passed by then on the monotonic clock.

**Test.** `TestABackupIsDatedByTheLogsAndNotByItsNodesClock`. The tester's script was not run again.

**Cost.** None.
