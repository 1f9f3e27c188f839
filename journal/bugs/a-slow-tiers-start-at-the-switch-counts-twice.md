# A slow tier's start at the switch of level counts bytes twice (open)

**Found by** the tester of the last fixes, with scripted requests across a real upgrade from 79328b7.

**How it shows.** Of 896 scripted cases 114 are too high that the release counts exactly, and 78 are exact that it miscounts. The 114 were reproduced in the shard alone, and are of two kinds.

- In 18 a second tier's `started` arrives after the first tier's bytes, and the switch comes in between. Those bytes count twice. Either level alone is exact.
- In 96 the second tier is a whole run behind, under one peer id. Level 3 counts those too high without a switch too. That is [a start that outlasts the run](a-late-request-passes-for-a-further-run.md), which has a twin.

**Cause**, by reading. The chain begins with that start and has not heard the run's first, so that tier's line begins at zero, and reports again what level 2 has counted.

**What was tried.** Until the first pause of a chain that has inherited a run, a start without an id was left to the counter and got no id. That is three lines at the top of `followHeads`.
It mends all 18. Of 10,050 histories of tiers with a switch, the high ones went from 388 to 385 and the low ones from 133 to 134.

**It was merged and undone.** Its tester played 768 histories of Transmission across a real upgrade, with edited URLs and lost requests. It mended 36, and made 107 low that had been exact.
A start at an edited URL got no id, so the inherited run was lost once the next announce passed it.

**Test.** `TestKnownBugASlowTiersStartAtTheSwitchOfLevelCountsBytesTwice` in `internal/core/torrent`.
