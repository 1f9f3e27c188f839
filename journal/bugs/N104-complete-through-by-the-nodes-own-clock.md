# N104: `complete_through` went by the node's own clock

**Found by** the tester of the core.

**How it showed.** With a shard down, a node that was an hour ahead said that nothing was missing until an hour after that.

**Cause.** The watch on the outboxes dated its answer by the system clock.

**Fix.** It uses the trusted clock.

**Test.** `TestTheStatedTimeIsTheTrustedClocks`.

**Cost.** None.
