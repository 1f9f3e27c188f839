# The switch from level 1 uses some backing twice, and loses some

**Found by** reading the conversion of version 1's state.

**How it showed.** In the tests, a download of 512 MiB backs 1,034 across the switch, and a client that reports its GiB only when it stops gets nothing.

**Cause.** Version 1's state does not say which claims a download has backed, and forgets a leecher in the window after it finishes.

**Fix.** None; it is open. Level 2 is released, and the switch from level 2 to 3 adds no backing. For a switch from 1 straight to 3, two conversions were tried and failed. Nothing here proves a fix impossible. What is proved is only that version 1's state alone cannot settle the second case.

Thirteen leechers finish, and version 1 scores one more window. Its state is then the same to the byte whether they reported their downloads or only let `left` fall. (It lists up to twelve uncharged downloaders, and forgets a larger crowd.) The stopping client must be paid in the first history, and not in the second.

For the double backing, two stricter conversions were tried on 400 random swarms. In half of them some leechers report nothing and a late claim is inflated, and the other half are honest.

| conversion | swarms of 200 that back over 103% of the reported downloads | honest bytes backed, of the claim that spans the switch |
| --- | --- | --- |
| As it is | 15 | 100% |
| The last window's claims are taken to have used its reported downloads | 13 | 100% |
| Only what the remembered leechers reported, less all claims | 1 | 71.6% |

The second passes the test below and leaves its kind, so it was dropped. The third holds honest bytes in every busy swarm, to deny a claim that level 1 would have paid as well.

**With version 1's windows.** The archive has them, and a seal could bring their sums. We built three such conversions in the scorer, which was handed the claims directly, and ran each on 400 new swarms twice.
Half have a late claim that is inflated, and leechers that report nothing. In the first run the honest half has a seeder that reports only when it stops, up to 11 windows after its bytes moved.
In the second that seeder's bytes are recent, and a quarter of the earlier leechers only let `left` fall.

| what stays as backing | of 200, back over 103% | honest bytes backed, of the claim that spans the switch | the two tests |
| --- | --- | --- | --- |
| As it is | 33 and 89 | 66.4 and 99.9% | both fail |
| All reported downloads, less all that was used | 7 and 19 | 100 and 85.8% | both pass |
| What was reported, of the newest bytes | 127 and 146 | 100 and 100% | both pass |
| The higher of the first two | 34 and 89 | 100 and 99.9% | the stopping client's passes |

The second passes both tests, but takes what level 1 paid against a bare fall in `left` from whoever claims next. It left 50 honest swarms over 3% short, where there is now one. The third backs far more twice.
So the windows do not settle the double backing: they do not say either whose claim a bare fall has paid.

The fourth would pay the stopping client, in a cluster that goes from level 1 straight to 3. It is a fix that works in the scorer, and we did not build the rest. That needs a new kind of seal, a new field in every window's inputs, and
a read of up to three days of the archive for nearly every active torrent at the moment of the switch, with a fallback for an archive that is away. Free downloads would need their downloaders too. We judged that too much to add, for good, for one switch.

**Test.** `TestKnownBugADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1` and `TestKnownBugAClientThatReportsOnStoppingLosesItsBackingAtTheSwitchFromLevel1` in `internal/core/score/v2`, expected to fail.
