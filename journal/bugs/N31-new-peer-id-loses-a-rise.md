# N31: new peer id loses a rise

**Found by.** The comparison of plain histories with an earlier release.

**How it showed.** A `stopped` with a new peer id and the same key left 100 MB of 200 counted. It is also R28.

**Cause.** The two peer ids are not joined as one counter.

**Fix.** None. It is open.

**Test.** `TestKnownBugANewPeerIDUnderTheSameKeyLosesARise`.
