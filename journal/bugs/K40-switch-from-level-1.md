# The switch from level 1 uses some backing twice, and loses some

**Found by** reading the conversion of version 1's state.

**How it showed.** In the tests, a download of 512 MiB backs 1,034 across the switch, and a client that reports its GiB only when it stops gets nothing.

**Cause.** Version 1's state does not say which claims a download has backed, and forgets a leecher in the window after it finishes.

**Fix.** The second case is mended by reading version 1's windows, as described at the end. The first is open. Level 2 is released, and the switch from level 2 to 3 adds no backing. Version 1's state alone cannot settle the second case.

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

**The fourth, as built.** It pays the stopping client, in a cluster that goes from level 1 straight to 3. `Due` says which windows convert a state with unclaimed backing, and from when. The finalizer reads those recorded windows,
sums their downloads by version 2's rules, and seals the sum into the inputs, so that the window replays from its own record. What is left of the sum after all claims of that time stays as backing, if that is more than the state proves.
The last 64 downloaders [keep their names](an-own-download-backs-a-claim-at-the-switch.md), so the rules on own and free downloads apply to them. A larger crowd is taken for real, as at level 1.

On 1,000 new swarms for each row, one seeder claims at once, and another up to 17 windows after its bytes moved. Each cell has the result before, after, and for level 3 without a switch.

| leechers that only let `left` fall | the late claim | late seeder's reported bytes that are backed | the other's | swarms that back over 103% |
| --- | --- | --- | --- | --- |
| none | honest | 36.6, 100, 100% | 98.6, 99.5, 100% | 0, 0, 0 |
| none | tripled | 35.7, 100, 100% | 97.4, 97.4, 99.1% | 0, 2, 0 |
| a quarter | honest | 34.5, 73.8, 74.9% | 99.1, 99.2, 96.0% | 172, 173, 0 |
| a quarter | tripled | 34.4, 74.5, 71.1% | 97.3, 97.1, 96.4% | 166, 167, 0 |

The first version had 6, 174 and 174 in the last column. Version 1 can pay an open period more than it leaves it on closing, so what its closed periods have overdrawn now counts as used. We did not trace the four swarms that remain.
The tripler is paid 2.9% beyond its true bytes, against 0.9% before and 0.8% without a switch. In about one swarm of a hundred the other seeder gets less than before, since the late claim now competes with it.

On real processes, upgraded from 36a7eba, such a seeder was paid its GiB, and one whose leecher had only let `left` fall was not.

**Cost.** A new command, and a flag in the inputs that earlier records have clear. Each torrent's first window after the switch reads up to a horizon of its history, which delays that window. That was not measured at full size.

**What is left.** A switch to level 2 is released, and history that is away cannot be waited for without holding up every window. Both convert from the state alone, which the proof above covers.
The double backing stays. In its test level 1 has paid all 512 MiB for good, while the later claim gets 1,024 from level 1 alone and 180 from level 3 alone. So a conversion that passes must deny what either level pays.

**Tests.** `TestTheSwitchFromLevel1ReadsTheReportedDownloadsFromHistory` in `internal/core/pipeline`, and `earlier_test.go` in `internal/core/score/v2`. The digest of level 3 in `TestGolden` changed with the new input, and is the old one without it.
`TestKnownBugADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1` and `TestKnownBugALateSeederLosesItsBackingAtASwitchWithoutHistory` are expected to fail.

**At level 4** the test that was expected to fail here is an ordinary one: see [rivals](../rivals.md).
