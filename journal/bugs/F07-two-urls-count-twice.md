# F7: Transmission with two URLs has a run counted twice

**Found by** the tester of the clients.

**How it showed.** One of two nodes was down for a second during a pause, and `claimed` was 33,581,056 for 16,790,528. A kept URL with an old passkey did the same with no fault. Adding a URL charged 24 MB for a torrent of 16.

**Cause.** Transmission keeps counters for each tier, and zeroes them when that tier's `stopped` is acknowledged. The counter knew one set. It took a late tier's `stopped` for the next run's, and an added tier for a restart.

**Fix.** From level 3 a record follows tiers that lag, and knows what a tier may carry from the run before. A tier with a replaced passkey counts nothing once another has begun a run. See [tiers](../counting-tiers.md), which also has what is left: a seeder's late `stopped` with new bytes still counts twice if that URL was never heard in the run, and with version 4.

**Cost.** A `stopped` in doubt counts in part, and the rest waits for the client's next start. If none comes it is lost. A record that follows another of its client is about 12 bytes larger.

**Tests.** `TestRunsOfStockClients` and `TestGeneratedHistoriesOfTiers` in `internal/core/torrent`.

**With [the tracker id](../tracker-id.md)** each tier has a line of its own, and version 4 is exact too. Three cases remain for stock clients:

- A tier that was never answered sends its late `stopped` without an id. A backup URL's first use sends the same, and needs 210 where this needs 110.
- A URL is added while requests fail. With a fifth of them lost, about 10 histories of 1,000 are too high, against 56 of 500 without ids. Several that were read took the new tier's start for a retry at a backup URL.
- The first URL is removed. The second's counters began somewhere between two announces of the first, and no request says where.
