# N50: a charge swallowed the member's next download

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** Staff charged half a torrent after a crash. The client then reported the other half, and was billed 16.5 MiB of 32.

**Cause.** Any later download was set against the charge.

**Fix.** It is set against the charge only where the two exceed what the member has fetched, by its canaries or by the fall of `left` in each run.

**Test.** `TestAChargeLeavesTheNextRunsDownloadAlone`.

**Cost.** None.
