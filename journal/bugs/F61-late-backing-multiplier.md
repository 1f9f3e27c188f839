# Late backing was paid at an average multiplier

**Found by** the tester who followed up the other reports' leads.

**How it showed.** After a change of multiplier, `awarded` was off by up to 2% either way.

**Cause.** A release was scaled by its account's average. With that mended, 6 of 16 cases were still off: the allowance had paid some bytes at the average of all held ones, and nothing corrected that when they were backed.

**Fix.** Each held claim keeps its own multiplier. The record keeps what its advances were worth, and each release brings that to the average of the bytes that are still unbacked.

**Cost.** A member's record has one more number while it has advances. A single release may differ from its bytes' worth by that correction.

**Test.** `TestLateBackingIsPaidAtItsOwnMultiplier` in `internal/core/score/v2`, and `TestAnAdvanceLeavesBackedBytesTheirOwnMultiplier` in `internal/core/judge/v2`.
