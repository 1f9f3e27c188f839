# Leechers that never announce make an honest seeder suspect (K24, K35)

**Found by** simulation, and a run with a real Transmission.

**How it showed.** In 15 simulated attacks 118 to 300 of 300 victims turned suspect, and none was convicted. In the test, a seeder that serves one seen and one unseen leecher in each of 20 swarms turns suspect, and 2% of its backed bytes were held too. The stated confidence is too high for such members.

**Cause.** Upload to an unseen leecher and a false claim give the tracker the same announces.

**The backed bytes are fixed.** A suspected member is denied the noise of the totals, since those bytes may be another claimant's. From feature level 3 a swarm's only claimant is paid every reported download
(`TestASoleUploaderIsPaidEveryReportedDownloadThoughItIsSuspected`). A true claim would get as much, so no cheat gains by it.

**The rest is open,** and no fix is possible. An inflater that is true to witnesses sends the same announces and passes the same audits, and must be suspect. Paying such bytes would pay every inflater. Expecting unseen leechers five times as often [changed little](../limits-of-estimation.md).

**Test.** `TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect` and `TestKnownBugUnseenLeechersBreakTheConfidence` in `internal/core/score/v2`, expected to fail.
