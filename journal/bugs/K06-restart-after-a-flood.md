# K6: a restart after a flood of announces counts nothing

**Found by** reading the code, and shown on real processes by the tester of the core.

**How it showed.** After 40,000 distinct announces a new run of 54,321 bytes counted nothing.

**Cause.** The history is bounded, and whatever lies below its forgotten entries counts as seen.

**Fix.** From level 3 [the tracker id](../tracker-id.md) needs no history. Without one, a `stopped` is new if no forgotten entry was a `stopped`.

**What is left.** Without ids, the new run's other announces. Each could be a copy of a forgotten one, and a bounded record cannot know.

**Tests.** `TestTrackerIDsTellHistoriesApart`, `TestDisturbedRunsWithoutTrackerIDs` and `TestKnownBugARestartAfterAFloodOfAnnouncesCountsNothing`.
