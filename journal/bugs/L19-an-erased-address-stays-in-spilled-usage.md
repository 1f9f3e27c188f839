# An erased member's address stays in spilled usage

**Found by** a tester of this round.

**How it showed.** A member announced while its member shard was down, and was erased afterwards. A backup that was begun after that had the digest of its address beside its id and port, in a torrent shard's history.

**Cause.** Spilled batches carried the sightings of passkeys, and an erasure does not reach them. [Holding a backup's batches on disk](J25-a-backup-fills-memory.md) would have done the same at every backup.

**Fix.** From feature level 7 no sighting goes to the archive. They add up to one for each member, so they stay in the queue, and the findings behind them wait for them. Those of held batches are summed in memory until the hold ends, and a restore queues them again.

**Cost.** Up to about 100 bytes of memory for each member and torrent shard, while a member shard is down or a backup runs. Batches that were spilled at level 6 expire as before, within two weeks of their delivery.

**Tests.** `TestSightingsStayOutOfSpillsAndAheadOfTheirFindings` and `TestHeldSightingsStayInMemoryAndComeAgainAfterARestore` in `core/outbox`.
