# One machine's probe makes an honest storm member suspect

**Found by** the developer of tours, who saw `TestOneLyingHostMakesNoStormMemberSuspect` fail on other seeds.

**Cause.** The regression alone makes no member suspect that has served a witness and had no probe or excess. For an audited member each host is left out in turn, but what remained did not get that protection.
So one probe, true or false, exposed a member to the regression's tail, where the fastest honest lines lie. In our test a false probe took the chance of honesty from a third to 0.0003.

**Attempts that failed.** Each gave that protection to what remains once a host is left out. The first two columns are seeds 51000 to 51015 with 1,500 members and six hours, and give the honest suspects of 22,784.
The others are `evaluate --storms --members 4000` on seeds 53000 to 53002, and give the mean share of fake bytes whose owners are flagged. Its target in `storm` is 90%.

| | `storm-lying-host` | `storm-framing-host` | `storm` | `storm-informed` |
| --- | --- | --- | --- | --- |
| Before | 4 | 6 | 93.7% | 57% |
| Only where the audit that is left out accuses | 4 | 4 | 89.7% | 45% |
| Wherever no audit remains | 0 | 1 | 88.0% | 27% |
| The same, and a doubted probe is repeated at a quarter of its claim's rank, not a sixteenth | | | 89.5% | 24% |
| The same, at its full rank | | | 86.1% | 31% |
| Wherever no accusing audit remains | 0 | 1 | | |

The third row was landed and then undone, since it misses that target. Most inflaters that it spared had one slow probe and no second one, which is just what a framed fast member has. We thought that only a second machine's probe could tell them apart,
and earlier repeats won little back. No variant that we compared changed a conviction.

With no liar, `storm-informed` has 3 honest suspects on the same seeds. So the evaluation test fails on other seeds mostly through true probes, and not through the liar, as we had first thought.

**Fix.** We then listed what else was known of the inflaters that the third row spared. Half of their fake bytes in `storm` were in claims above what their neighbours can have fetched. None of 34,000 honest members broke that bound,
which rests on no witness. The protection had covered it too, although it was meant for the regression. So from feature level 3 it applies wherever no accusing audit remains, but only to a claim within the bound.

| new seeds, from 62000 | honest suspects before | after | fake bytes flagged before | after |
| --- | --- | --- | --- | --- |
| `storm`, three runs of 4,000 members and 12 hours | 0 | 0 | 94.6% | 94.4% |
| `storm-informed`, the same | 1 | 0 | 62% | 70% |
| `storm-harsh`, twelve runs of 1,500 members and six hours | 1 | 0 | 81% | 85% |
| `storm-lying-host`, the same | 0 | 0 | 50% | 56% |
| `storm-framing-host`, the same | 1 | 0 | 61% | 62% |

Honest and fake bytes paid moved by less than 0.2 points. On seeds 51000 to 51015 the ten honest suspects are one, whom two machines had probed. A cut on the regression's own odds won back about as much, but needs a fitted threshold.

**Cost.** A storm member that sends peers from elsewhere more than its neighbours fetched can become suspect without any audit, as it could at level 2.

**Test.** `TestOneHostsAuditsMakeNoMemberSuspectThatIsSparedWithoutThem` in `internal/core/score/v2/storm`.
