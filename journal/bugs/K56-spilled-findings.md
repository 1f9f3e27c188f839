# K56: spilled findings were never deleted

**Found by** reading, before the release.

**How it showed.** A batch that had moved to the archive during a member shard's outage was still there 400 days after its delivery.

**Cause.** A backup copies the archive long after the queue, so a batch could not go when it was delivered, and nothing knew when that had been.

**Fix.** From level 3 each queue notes once a week how far its destination has confirmed, and deletes through the note before. So a batch goes one to two weeks after its delivery, also one from level 2.

**Cost.** Two numbers in each queue, and one range deletion a week.

**Test.** `TestSpilledFindingsAreDeletedAWeekOrTwoAfterTheirDelivery` and `TestSpilledFindingsThatAreOwedAreNeverDeleted`.

K56's other parts are figures for memory, and break no promise.
