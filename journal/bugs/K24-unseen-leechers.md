# Leechers that never announce make an honest seeder suspect (K24, K35)

**Found by** simulation, and a run with a real Transmission.

**How it showed.** In 15 simulated attacks 118 to 300 of 300 victims turned suspect, and none was convicted. In the test, a seeder that serves one seen and one unseen leecher in each of 20 swarms turns suspect, and 2% of its backed bytes are held too. The stated confidence is too high for such members.

**Cause.** Upload to an unseen leecher and a false claim give the tracker the same announces.

**Fix.** None; it is open. Paying such bytes would pay every inflater. Expecting unseen leechers five times as often [changed little](../limits-of-estimation.md).

**Test.** `TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect` and `TestKnownBugUnseenLeechersBreakTheConfidence` in `internal/core/score/v2`, expected to fail.
