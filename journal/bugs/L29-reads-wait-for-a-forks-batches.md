# L29. After its fork was set aside, a node answered no member's read

**Found by** a tester of that day's fixes, on real processes.

**How it showed.** A machine from before the growth served alone for 6 s, and was rebuilt in the same process. Its reads of totals then got 503, in two of three runs.

**Cause.** The watch on the outboxes outlives a store, and waited for the fork's batch numbers. See [J2](J02-disk-from-before-the-growth.md).

**Fix.** The watch forgets what it knows when the node's store changes.

**Test.** `TestTheWatchForgetsTheBatchesOfAStoreThatWasSetAside` in `internal/api`.

**Cost.** None.
