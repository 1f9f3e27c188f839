# The switch from level 1 uses some backing twice, and loses some

**Found by** reading the conversion of version 1's state.

**How it showed.** In the tests, a download of 512 MiB backs 1,034 across the switch, and a client that reports its GiB only when it stops gets nothing.

**Cause.** Version 1's state does not say which claims a download has backed, and forgets a leecher in the window after it finishes.

**Fix.** None; it is open. The old state cannot settle it exactly ([late-backing.md](../late-backing.md)), and level 2 is released. The switch from level 2 to 3 adds no backing.

**Test.** `TestKnownBugADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1` and `TestKnownBugAClientThatReportsOnStoppingLosesItsBackingAtTheSwitchFromLevel1` in `internal/core/score/v2`, expected to fail.
