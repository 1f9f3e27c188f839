# N40: copy earns seeding time

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** A dead seeder with `seq` had 90 s of seeding time for 30.

**Cause.** Stale requests earn seeding time too.

**Fix.** None. It is open.

**Test.** `TestKnownBugWithSeqACopyEarnsSeedingTime`.
