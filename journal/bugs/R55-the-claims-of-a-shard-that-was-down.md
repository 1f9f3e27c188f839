# R55: the claims of a shard that was down (fixed in part)

**Found by** the developers of splits.

**How it showed.** A backlog of 100 TB in one window was paid in full, where the limit on speed allows 10. Such claims also get the allowance last.

**Cause.** A member's speed was summed only for its three newest windows.

**Fix.** From feature level 5 an older window takes the place of the third, so a backlog's claims add up.

**Test.** `TestSpeedIsLimitedInTheBacklogOfAShardThatWasDown`.

**Cost.** The third newest window's sum is forgotten, and a backlog is not added to the other shards' claims of its window.

**Open.** `TestKnownBugTheClaimsOfAShardThatWasDownGetTheAllowanceLast`. We wrote a twin for it, and its reviewer refused that: putting off only the allowance until the shard returns would be right in both histories. That has not been built.
