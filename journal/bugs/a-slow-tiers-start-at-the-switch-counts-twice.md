# A slow tier's start at the switch of level counts bytes twice (open)

**Found by** the tester of the last fixes, with scripted requests across a real upgrade from 79328b7.

**How it shows.** Of 896 scripted cases 114 are too high that the release counts exactly, and 78 are exact that it miscounts. The 114 were reproduced in the shard alone, and are of two kinds.

- In 18 a second tier's `started` arrives after the first tier's bytes, and the switch comes in between. Those bytes count twice. Either level alone is exact.
- In 96 the second tier is a whole run behind, under one peer id. Level 3 counts those too high without a switch too. That is [a start that outlasts the run](a-late-request-passes-for-a-further-run.md), which has a twin.

**Cause**, by reading. The chain begins with that start and has not heard the run's first, so it takes the tier for one that has just been added.

**What was tried.** Nothing. It was found after behaviour had been frozen.

**Test.** `TestKnownBugASlowTiersStartAtTheSwitchOfLevelCountsBytesTwice` in `internal/core/torrent`.
