# N345: a crash between two URLs loses a run under fresh keys

**Found by.** A search of 40,000 seeds of `TestRunsUnderFreshKeysAreExactBesideReplays`.

**How it showed.** Three were low. In each, a client without tracker ids was heard at only one URL, crashed, and began its next run at another.

**Cause.** Until some key has been heard at two URLs, the new key may be a further URL's. The series places the second run's requests with that doubt, and does not place them again when it has ended.

**Fix.** A `stopped` under the doubted key leaves both legs whole, so that they add up once the doubt has ended. A leg's own key also shows that it roams, after the table of four keys has forgotten it.

**Still open.** One of 40,000 seeds is low. Its second run stops with less than a further key had started with, which a client that keeps its totals also sends.

**Cost.** None was measured.

**Test.** `TestACrashBetweenTwoURLsLosesNoRunUnderFreshKeys`, and for the rest `TestKnownBugACrashBetweenTwoURLsLosesARunUnderFreshKeys`. The black box requires only the twin's total of a trader that falls silent in that doubt.
