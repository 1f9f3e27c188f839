# N28: backtest loses a run

**Found by.** The comparison of plain histories with an earlier release.

**How it showed.** A backtest counted 150 MB of 250 after uTorrent's pause, and after Transmission's crash and new key.

**Cause.** Not traced. No line of a log has a tracker id or follows a redirect.

**Fix.** None. It is open.

**Test.** `TestKnownBugAPauseOrACrashLosesARunWithoutRedirects`.
