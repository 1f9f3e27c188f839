# A restore invented seeding time

**Found by** the third tester of the operator's tools.

**How it showed.** A seeder stopped just after the backup, and started again after the restore. It had seeded for 4 s, and was given all 45.

**Cause.** The lost time counts as an outage, through which a seeder stays listed, and the `stopped` was lost with the cluster.

**Fix.** A `started` earns nothing for time across a restore. A client that stopped and also started again before the loss looks like one that went on seeding, and earns the time.

**Test.** `TestASeederThatStartsAfterARestoreEarnsNothingForTheLostTime` in `internal/core/torrent`.
