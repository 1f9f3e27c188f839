# N345: a crash between two URLs loses a run under fresh keys

**Found by.** A search of 40,000 seeds of `TestRunsUnderFreshKeysAreExactBesideReplays`.

**How it showed.** Three were low. In each, a client without tracker ids was heard at only one URL, crashed, and began its next run at another.

**Cause.** Until some key has been heard at two URLs, the new key may be a further URL's. The series places the second run's requests with that doubt, and does not place them again when it has ended.

**Still open.** No fix was tried. The remedy is to keep each key's highest counters apart while the doubt lasts.

**Test.** `TestKnownBugACrashBetweenTwoURLsLosesARunUnderFreshKeys`. The black box requires only the twin's total of a trader that falls silent in that doubt.
