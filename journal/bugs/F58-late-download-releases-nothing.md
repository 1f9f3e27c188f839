# Held bytes that a late download backed were never released

**Found by** the tester of the console.

**How it showed.** A leecher reported the missing 60 MB about 30 intervals later, and nothing was released.

**Cause.** The report's span began at the leecher's last announce, so it overlapped no period that held bytes.

**Fix.** A period remembers who was leeching. Their later downloads go to it once nobody has claimed them for two ages.

**Cost.** A faker whose claim is held can be backed by such a download in place of a seeder that reports more than two intervals late.

**Test.** `TestBytesThatAreKnownLateAreStillPaid` in `internal/core/score/v2`, which plays the report's steps as a trace.
