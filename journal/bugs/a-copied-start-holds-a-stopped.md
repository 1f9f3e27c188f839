# A copy of Transmission's start held back its last `stopped`

**Found by** the generated histories, after the fix for F7. Their test was loosened for it, and the tester of that fix held that the old test was right.

**How it showed.** A prompt copy of a `started` looked like a second tier, so a later `stopped` waited for a start that never came: 110 of 210.

**Cause.** The shard could not tell two URLs from one.

**Fix.** An announce carries a hash of its `Host` and path, and a repeat to the same URL is a copy. With [the tracker id](../tracker-id.md) no `stopped` waits. The excuse is out of the test, whose requests now name their URL.

**Cost.** Five bytes in each logged announce. Behind a proxy that rewrites `Host`, a client that echoes nothing has its two tiers taken for one, as at level 2.

**Later.** Without ids, a copy that goes to another node's name is two tiers, request for request, and level 2 counted its last `stopped`. But a tier sends a start only once its `stopped` is acknowledged.
So a `stopped` at a URL that has been heard since the last pause carries nothing, and counts at once: `TestAStoppedAtTheURLOfTheResumeWaitsForNoStart`.

**Tests.** `TestGeneratedHistories` and `TestDisturbedRunsWithoutTrackerIDs`.
