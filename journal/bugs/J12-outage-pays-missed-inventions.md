# J12: An outage pays inventions that were misses already

**Found by** the tester of clients' records.

**How it showed.** Four members refused nine calls each. The cluster was then down for two intervals, and all four accomplices were paid.

**Cause.** The scorer excused any download that had last risen before the witnesses' latest absence, and took it for proved.

**Fix.** Failed requests are kept in [the record of proofs](../proof-records.md), and the scorer no longer reads the time of an absence for this. An unasked download stays unproved, and is asked about again.

**Cost.** None of its own.

**Tests.** `TestNothingButAPieceErasesAFailedRequest`. The scenario is `outage+ring-known`.
