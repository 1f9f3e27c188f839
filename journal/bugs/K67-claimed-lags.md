# K67: `claimed` lags while an announce is held back

**Found by** the black-box check, and shown on real processes by the tester of the core.

**How it showed.** `stopped` 100, `started`, and 10 within the grace: `claimed` stayed at 100 until the next announce.

**Cause.** The 10 could be a straggler behind a copy of the start.

**Fix.** From level 3 it echoes the start's id, and counts at once: see [the tracker id](../tracker-id.md).

**What is left.** Without ids both histories are equal, and need 110 and 100. With them, bytes can wait for one announce when a client returns to a URL of an earlier run.

**Tests.** `TestTrackerIDsTellHistoriesApart` and `TestKnownBugClaimedLagsWhileAnAnnounceIsHeldBack`.
