# A retried stopped at a backup URL counted a run twice

**Found by** [a campaign of generated histories](../campaign-failures.md). It was not shown with a real client.

**How it showed.** The reply to a backup URL's first `stopped` was lost, Transmission resumed, and the run counted twice.

**Cause.** Without an id the head was not followed at its own URL, and the counter found a new run.

**Fix.** A `stopped` or `completed` follows that head.

**Test.** `TestARetriedStoppedAtABackupURLCountsOnce` in `internal/core/torrent`.
