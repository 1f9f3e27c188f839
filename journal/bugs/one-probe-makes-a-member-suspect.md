# One machine's probe makes an honest storm member suspect

**Found by** the developer of tours, who saw `TestOneLyingHostMakesNoStormMemberSuspect` fail on other seeds.

**Cause.** The regression alone makes no member suspect that has served a witness and had no probe or excess. For an audited member each host is left out in turn, but what remained did not get that protection.
So one probe, true or false, exposed a member to the regression's tail, where the fastest honest lines lie. In the new test a false probe took the chance of honesty from a third to 0.0003.

**Fix.** From feature level 3, a member that has no probe and no excess once a host is left out is treated like an unaudited one. The payment uses another posterior, which is unchanged.

These are seeds 51000 to 51015 with 1,500 members and six hours. Each cell gives the honest suspects of 22,784, and the inflaters that are suspect of 1,200.

| | `storm-lying-host` | `storm-framing-host` |
| --- | --- | --- |
| Before | 4, 279 | 6, 349 |
| Only where the audit that is left out accuses | 4, 201 | 4, 297 |
| **Wherever no audit remains** | 0, 132 | 1, 220 |
| Wherever no accusing audit remains | 0, 115 | 1, 153 |

The one that is left had a slow reading from each of two machines. With no liar, `storm-informed` had 3 honest suspects before the fix, so most came from true probes. We had first taken them all for the liar's work.

**Cost.** Fewer inflaters are flagged, and they are paid as little as before. With 3,000 members after a day (seeds 52000 and 52001), 82% are suspect or convicted in `storm` against 85%, 50% in `storm-harsh` against 55%,
and 23% in `storm-informed` against 37%. Convictions are equal, and the shares of honest and fake bytes paid move by at most 0.3 points.

**Test.** `TestOneHostsAuditsMakeNoMemberSuspectThatIsSparedWithoutThem` in `internal/core/score/v2/storm` fails without the fix.
