# N24: an import that is repeated after a split counts bytes twice

**Found by.** The tester of changes to a running cluster.

**How it showed.** An import of peers was sent again under its key, after a later import and a split. It set their bases back, and 82,000 bytes were claimed for 2,000.

**Cause.** The parts were numbered by the version of the shard map, so the shards took them for new.

**Fix.** Parts are cut and numbered by the founding shards, and each is then divided among today's owners. Both halves of a split remember the numbers.

The same loss needed no split. An import that failed before it reached a shard, and was sent again after a later one, also lowered the bases. From level 5 an import that a later one has overtaken passes over every row that would lower a base. That also covers a first attempt that an earlier release numbered in the old way.

**Test.** `TestAnImportThatIsSentAgainNeverUndoesALaterOne`.

**Cost.** After splits an import sends smaller commands, and more of them.
