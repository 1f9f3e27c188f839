# N55: a missing report read as a failed audit

**Found by** the tester of witnesses, on real processes.

**How it showed.** A witness was cut off for 50 s. Six honest seeders got 15 adverse audits, and the machine counted as contrary.

**Cause.** The unused take of any stay was denied, so that a revocation could pay it, and every denial was shown and tallied.

**Fix.** A denial by a stay that lacks reports is marked. A revocation still pays it, and nothing else reads it.

**Test.** `TestAMissingReportIsNoFailedAudit`.

**Cost.** None.
