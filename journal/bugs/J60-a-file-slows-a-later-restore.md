# J60. A backup in one file makes the continuous one many times slower to restore

**Found by** the tester of large state.

**How it showed.** A restore that replayed the time of such a download took 54 to 70 s, against 10 s without it.

**Cause.** After every entry the replay decoded every finding of every batch in the outbox. Under a lease that was all since the lease began. A salvage did so after every command.

**Fix.** Both ask the outbox only for the batches after the last that they have seen, and write them to disk as they are encoded. Only those that a member shard's copy lacks are ever decoded. The script's two restores now take 3 and 5 s.

**Cost.** None.

**Tests.** `TestNotingAnOutboxCostsNothingForTheBatchesThatWait` in `backup/cut`.
