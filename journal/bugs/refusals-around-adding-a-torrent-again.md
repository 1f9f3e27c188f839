# Refusals around adding a torrent again miscount

**Found by** the tester of the last counting changes. Both histories are from scripted clients on real nodes.

**How it showed.** Transmission added a torrent again twice, lost a `started`, and retried a refused `stopped` with growing bytes. It was counted 130 of 100, where release 79328b7 counted 110.
With two tiers and a third addition while the member was disabled, it was counted 58 of 210, where the build before counted 193 and the release 171.

**Cause,** by reading. Both come from the fix for a `started` that overtakes the old peer id's `stopped`. In the second, a peer id whose start was refused is taken for an earlier one.

**No fix was tried.** The earlier fix stays: of the tester's 18,500 histories, the last changes made 1,379 exact and 13 low.

**Tests.** `TestKnownBugARefusedStoppedAfterAddingATorrentAgainCountsTooMuch` and `TestKnownBugAddingATorrentAgainWhileRefusedCanLoseTheNextRun`, in `internal/core/torrent`.
