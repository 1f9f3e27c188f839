# N5: verified backups do not restore after a split, or into more shards

**Found by.** The tester of backups, and the design review.

**How it showed.** `restore` ended with "rows of kind 's' cannot be divided", once any seeded swarm had expired. `verify` passed.

**Cause.** The division of a torrent shard knew two of its three kinds of archived row. No test's state was old enough to have the third, and `verify` never divided.

**Fix.** The seeding time goes to the part that owns its torrent. Only the restore changed, so backups that exist restore. Three guards end the kind:

- Each shard has a table of its kinds of row, which drives the division. A torrent shard's archive panics at a row that is not in it. The member shard keeps its test that finds every prefix in the source.
- `verify` runs the default restore into nothing.
- One aged cluster goes through splits, a file, a follower and a salvage, into three layouts, and must read like a twin that never split.

The first fixture aged its swarms for 5 hours, and the second for 80. Neither had the row, since a swarm with a scorer's state lasts for weeks. So the test now fails unless all three kinds are there.

**Tests.** `TestAnAgedClusterReadsTheSameAfterEveryKindOfSplitAndRestore`, `TestARehearsalFailsIfTheDefaultRestoreWould`, `TestAGuardedArchiveTakesOnlyDeclaredRows`.

**Cost.** `verify` now needs a restore's memory, and after a split its room in `$TMPDIR`. `backup` and `salvage` keep the cheaper check, since they run beside a node.
