# A change of the operator's token that was put off locked every node, and an old token could win by numbers

**Found by** the tester of the storage changes, in the first fix for F23.

**How it showed.** One node went from token A to B and back. When all three later went to B, each refused both. Also, after two machines were replaced from old folders, a token from before the upgrade worked on them.

**Cause.** A token counted as replaced when its only holder left it. And a majority could bring a token in at any time, counting nodes that had been refused.

**Fix.** A token is replaced only when two nodes that shared it have left it. The majority decides only among the nodes' first presentations, in the first minute at level 3. Later a new data directory is admitted only with a token that a node honours.

**Cost.** None.

**Test.** `TestWhichOperatorsTokenANodeMayHonour` and `TestOnlyTheFirstRoundGoesByTheMajority` in `internal/core/directory`.
