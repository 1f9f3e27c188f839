# Cheats that cannot be dialled are paid (open)

**Found by** the developer of the tests, who ran `TestProxiesAreConvictedAtTheBarOfALargeSite` on the seeds 2 to 9 (K77).

**How it showed.** In 8 of 24 runs the liars that cannot be dialled kept over 5% of their fake bytes, and up to 35%. Those that can kept under 0.5% in all runs but one, which had 3.1%.
Most of it goes to one or two members: one of the ring was paid 9,539 MB of a claim of 9,749, for 886 sent. In the three runs that were looked at, all liars together kept 0.4 to 1.6%.
At level 2, which convicts such cheats, those three gave 0.4, 2.2 and 5.5% for 19.8, 14.8 and 34.9%. A run at another level draws another community, so that is no paired comparison.

**Cause.** Not traced. A referral stops no credit, so such a cheat still shares in a release. Our guess is the release that follows its partners' convictions.

**Attempts.** None.

**Test.** `TestKnownBugCheatsThatCannotBeDialledArePaid` in `internal/offline/evaluate` is expected to fail. It takes the first of 19 seeds that shows the bug, so a change that only moves the draws does not make it pass.
