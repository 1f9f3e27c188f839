# The fix for seed time deadlocks the site's writes to history

**Found by.** The tester of the record under faults. It came with a fix of this round, and was never released.

**How it showed.** A single-row update of an announcing peer's history got error 1213.

**Cause.** Noting the estimate took a shared lock on the row, and the write then wanted an exclusive one.

**Fix.** The row is locked exclusively first.

**Test.** `TestAWriteOfTheSiteToHistoryInTheMiddleOfAPageIsNoDeadlock`.
