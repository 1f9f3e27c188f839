# F80: a paused bridge stops the other, and locks members

**Found by.** The tester of the bridges.

**How it showed.** With one of two bridges paused in a transaction, the other wrote nothing for 120 s and the site's own updates timed out.

**Cause.** The database keeps an idle connection, and its locks, for eight hours by default.

**Fix.** Connections set `wait_timeout` to 15 s and wait 10 s for a lock. Idle ones leave the pool sooner, and the one that holds the lock for moving in is pinged. A bridge that wakes finds its transaction gone, and reads the cursor again.

**Test.** `TestABridgeThatStopsInATransactionStopsNoOther`.
