# Bytes served to a witness were forgotten after four intervals

**Found by** the tester of verdicts and credit.

**How it showed.** A seeder served 128 MiB and could not reach the tracker for 21 minutes. It was credited nothing and turned suspect.

**Cause.** Receipts that no claim had used were dropped at age 4.

**Fix.** They are kept for two horizons. An old one goes only to a claim whose span reaches it.

**Cost.** A few bytes of state for each audited member, for six days.

**Test.** `TestBytesThatAreKnownLateAreStillPaid` in `internal/core/score/v2`.
