# A backup in one file fills every node's memory

**Found by** the testers of the full size and of large state.

**How it showed.** Beside a slow download, a node that sent nothing went from 268 to 675 MiB in 28 s, and refused new peers. If the sending node died, both survivors passed a hard limit together.

**Cause.** While a backup's lease lasted, each outbox kept every delivered batch in replicated memory, for up to five minutes. At full size the sending node also held four gathered snapshots, since a capture went ahead without its turn after 10 s.

**Fix.** From feature level 7 a held batch goes to the archive when it is confirmed, and only a restore offers it again. The lease lasts a minute, and is renewed by a command that cannot begin one. Captures wait for their turn, and both the encoded and the packed snapshot wait in a file.

I first put the held batches among the spilled ones of the live queue. A new courier would then have needed the archive to learn a cursor, so damaged history would have stopped deliveries. A test then showed that a file with damaged history no longer kept its totals, so the time of the hold has an entry of its own.

**Cost.** About 40 bytes of disk for each announce during a hold, for one to two weeks. Each snapshot passes through the page cache twice. A cluster at level 6 holds in memory as before.

**Tests.** `TestLeaseHoldsDeliveredBatches` in `core/torrent`, `TestHeldBatchesLeaveMemoryAndComeAgainAfterARestore` in `core/outbox`, `TestAStateWaitsForItsTurnWithoutSilenceAndEndsWithItsReader` in `cluster`. The same change bounds usage for a member shard that is only slow, which the design review found: `TestUsageForASlowMemberShardLeavesMemory`.
