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

The second passes the test below and leaves its kind, so it was dropped. The third holds honest bytes in every busy swarm, to deny a claim that level 1 would have paid as well. The archive has version 1's windows, and a seal that brought them could settle both cases. That was not built.

**Test.** `TestKnownBugADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1` and `TestKnownBugAClientThatReportsOnStoppingLosesItsBackingAtTheSwitchFromLevel1` in `internal/core/score/v2`, expected to fail.
