# A run that downloaded just as much as the one before counted nothing

**Found by** the tester of the counter. Stock Transmission counts whole pieces, and met it once.

**How it showed.** Seven pieces before a recheck and seven after it counted as seven.

**Cause.** A `stopped` with the marks' own counters was taken for the old run's, although it lacked less.

**Fix.** From level 3, after a `stopped` and a start, equal counters open a run if `left` has fallen by that download.

**Test.** `TestRunsOfStockClients` in `internal/core/torrent`.
