# One machine's probe makes an honest storm member suspect (open)

**Found by** the developer of tours, who saw `TestOneLyingHostMakesNoStormMemberSuspect` fail on other seeds.

**Cause.** The regression alone makes no member suspect that has served a witness and had no probe or excess. For an audited member each host is left out in turn, but what remains does not get that protection.
So one probe, true or false, exposes a member to the regression's tail, where the fastest honest lines lie. In the known test a false probe takes the chance of honesty from a third to 0.0003.

**Attempts.** Each gave that protection to what remains once a host is left out. The first two columns are seeds 51000 to 51015 with 1,500 members and six hours, and give the honest suspects of 22,784.
The others are `evaluate --storms --members 4000` on seeds 53000 to 53002, and give the mean share of fake bytes whose owners are flagged. Its target in `storm` is 90%.

| | `storm-lying-host` | `storm-framing-host` | `storm` | `storm-informed` |
| --- | --- | --- | --- | --- |
| As it is | 4 | 6 | 93.7% | 57% |
| Only where the audit that is left out accuses | 4 | 4 | 89.7% | 45% |
| Wherever no audit remains | 0 | 1 | 88.0% | 27% |
| The same, and a doubted probe is repeated at a quarter of its claim's rank, not a sixteenth | | | 89.5% | 24% |
| The same, at its full rank | | | 86.1% | 31% |
| Wherever no accusing audit remains | 0 | 1 | | |

The third row was landed and then undone, since it misses that target. Most inflaters that it spared had one slow probe and no second one, which is just what a framed fast member has. Only a second machine's probe can tell them apart,
and earlier repeats won little back. No variant that we compared changed a conviction.

With no liar, `storm-informed` has 3 honest suspects on the same seeds. So the evaluation test fails on other seeds mostly through true probes, and not through the liar, as we had first thought.

**Test.** `TestKnownBugOneFalseProbeMakesAFastStormMemberSuspect` in `internal/core/score/v2/storm` is expected to fail.
