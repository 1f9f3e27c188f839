# N401. Reports were dropped after an outage of over three days

**Found by** the tester who checked clients' records against the promises.

**How it showed.** All nodes were off for 3.1 days. Reports that then came within their deadline got 200, but 18 of 18 verdicts read `insufficient_evidence`. After 2.9 days they were right.

**Cause.** A report older than the horizon is ignored, since its session may be forgotten. Its age was taken by logged time, although sessions and deadlines age by time served. The terms of bytes that wait for a later request expired by the same mistake, so bytes reported under a freeleech were charged after such an outage.

**Fix.** From feature level 5 both ages leave outages out. The same mistake elsewhere is [N512](N512-a-long-outage-ends-the-horizon.md).

**Tests.** `TestAReportWithinItsDeadlineCountsHoweverLongTheOutageWas` and `TestBytesThatWaitKeepTheirTermsHoweverLongTheOutageWas` in `internal/core/torrent`.

**Cost.** A walk over the remembered outages, at most 256, for each report and each announce without `seq`. It was not measured.
