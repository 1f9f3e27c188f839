# F8: Transmission's `completed` under a new peer id loses the download

**Found by** the tester of the clients.

**How it showed.** A verify just after the download drew a new peer id, and the queued `completed` left under it. The member had 0 bytes and no snatch.

**Cause.** Only a `stopped` under a new id was given to the earlier run. The `completed` became a new peer's base.

**Fix.** From level 3 it goes to the earlier id's run if it fits that, and the new id goes on from its totals. A replay in the next run is known by its download.

**Cost.** None.

**Tests.** `TestRunsOfStockClients`, and the clients that are verified when done in `TestGeneratedHistoriesOfTiers`, in `internal/core/torrent`.
