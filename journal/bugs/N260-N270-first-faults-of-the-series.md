# N260 to N270: the first faults of the series

**Found by.** The tester who attacked it.

**How it showed.** In MB:

| find | history | counted | cause and fix |
| --- | --- | --- | --- |
| N260 | A leecher that keeps its totals and uploads nothing | 405 of 305 | Its resume passed for a start from zero. It must now have less than the leg before. |
| N261 | A `completed` after the next start | 1,200 of 600 | A leg now refuses what has fetched more than it lacked. |
| N262 | An empty run between two keys | 679 of 430 | The leg kept only its first key. |
| N263 | A late `started` with bytes | 140 of 100 | It begins no leg if it lacks more than the `stopped`. |
| N264 | One forced announce | 250 of 400 | One short gap set the pace. It now takes two. |
| N265, N266 | A late `completed` after the switch, or a restore | 1,200 of 600 | The start that is supposed there now needs the client's pace. |
| N267 | A copied start, a late `completed`, and idle repeats | 1,200 of 600 | A repeat of the old top now refutes the claim. |
| N268 | A copied start and a late `stopped` | 461 of 395 | An open leg went on in a new one, and both counted. |
| N269 | A resume just before the switch | 300 of 550 | Open: such a start leaves no trace at level 4. |
| N270 | A refuted claim, and then a freeleech | 400 charged of 300 | Its terms stayed behind. |

**Cause.** See the table.

**Fix.** See the table.

**Test.** `TestALateRequestAroundAStartCountsOnce` (N261, N263, N268), `TestALeecherThatKeepsItsTotalsAndUploadsNothingCountsOnce`, `TestALateAnnounceLeavesNoTermsForLaterBytes` and `TestTheSeriesCountsTheseExactly`.

**Cost.** About 10 more bytes for each leg.

**Open.** Level 4 takes the `started` after a crash for a copy, and keeps no note of it, so that case of N269 counts 100 of 150. Beginning every inherited series with a doubted start mended that case. It also made more histories too high across the switch from level 3 (36 of 9,000 for 31), and lost a run under a fresh key, so it was not kept. `TestKnownBugADeafClientThatCrashesJustBeforeTheSwitchLosesARun` shows it.
