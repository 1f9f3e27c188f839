# F39: an erased member's peers never end in the peer changes

**Found by.** The tester of the core.

**How it showed.** The site's row stayed active, with no `gap`, for about three intervals.

**Cause.** Erasing dropped the records and their tombstones, and did not note that a change had been forgotten.

**Fix.** From level 3 a reader that has not seen the end of each of those peers is told of a gap. A closing row would have had to keep the peer id, which erasing removes.

**Cost.** A site reads its live peers anew after a member with peers is erased.

**Test.** `TestAReaderOfChangesLearnsThatAnErasedMembersPeersAreGone`.
