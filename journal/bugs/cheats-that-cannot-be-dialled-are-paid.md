# Cheats that cannot be dialled keep fake bytes

**Found by** the developer who ran the tests of conviction [on other seeds](../limits-of-estimation.md). It is open. All figures are from the simulator, and none from real clients.

**How it showed.** In communities of 200, over two days, such cheats kept over 5% of their fake bytes in 32 of 108 runs, and at worst 46%. The runs mix triplers and a ring with ghosts, a silent host, a flaky network or impostors.

**Wrong guess.** We blamed the step from conviction to referral. But most of the large payments come before the member is referred, while its record is still like a newcomer's.
Level 2, which convicts these members, passes 5% in 5 of 36 runs, at worst with 59%. Level 3 does so in 13 of the same 36. Over all of them, the levels pay 2.3% and 2.7%.

**Causes.** We traced the large payments of those 13 runs. They are seeds 2 to 19 of `triplers+ghosts+ring-everywhere` (g) and `triplers+ring-everywhere+silent-host` (s).

| rule | what happens | runs where it paid the cheat that gained most |
| --- | --- | --- |
| The bar falls sooner if convicted members explain 80% of the gap (`payment.Input.Bar`) | It is 5 at once, in place of 30, and a newcomer starts at odds of about 11. What the convicted really sent is known only roughly, so a claim of up to a fifth of the gap hides in that error. A ring's next member is paid most or all of its claim within two windows. | g4, g10, g11, g12, g19, s8, s13, s14, s15, s18 |
| The last bar is 1.3, from age 64, or from 16 under the rule above | The member is known to inflate, but the belief has drifted to a milder level than the true one. One that claimed 4.8 times its upload was given 0.6 for the level of 1.3 times. A conviction would have stopped this payment. | g5 |
| A claim with a newcomer's record is paid its likely layers | The gap is small beside the swarm, or the other claims seem to leave that much. | s10, s19 |

**What was tried.** None of these is in the product. The audits follow the payments, so one seed plays out differently under each rule, and small differences are noise.

| change at level 3 | runs over 5%, of 108 | fake GB paid | honest bytes paid at age 4 or later |
| --- | --- | --- | --- |
| None | 32 | 216 | 9% |
| Convictions lower the bar only to 12 | 19 | 126 | 10 to 11% |
| Convictions do not lower the bar | 10 | 124 | 15 to 16% |

Honest members' total pay stayed between 99.6 and 99.84% under all three. But a claim that waits can lose its odds later. On 48 runs we also worked out what the old bar would have paid in the same history.
The last change withheld at most 0.06% of honest bytes, and over a tenth of the claims of at most 12 of 8,224 honest members. The milder one had 0.07% and 7.

We also kept the bar at 5 for a member with a bad record, where the convicted explain the gap. Beside the milder change, it took a further 13% off the fake bytes in 60 runs. It also took 12% off the pay of
honest members whose neighbour answers their audits, since they have the same record. So we dropped it.

**Why waiting shorts honest members.** We traced the four largest such losses. Each member was a fast uploader in a ring's swarms, and began at odds of 5 or more. It kept turning up beside large gaps, and its odds fell,
mostly to under 1, though its record never became a cheat's. With no early fall of the bar, honest members had 99.67% of their bytes in 180 runs, against 99.74% in 240.

**A second attempt: defer, and keep the odds.** Each account recorded what the lowered bar would have paid. That was paid at age 24, whatever the odds were by then, unless the member's record had become a cheat's. These are the same 180 runs, on seeds 201 to 245 of four scenarios.

| rule | runs over 5% | fake bytes paid | honest bytes paid | honest members under 90% | honest bytes paid at age 24 or later |
| --- | --- | --- | --- | --- | --- |
| The product's | 45 | 2.45% | 99.761% | 287 | 1.4% |
| Deferred | 32 | 1.79% | 99.756% | 273 | 3.4% |

That shorts nobody, but it mends only a quarter of the bug, and `TestProxiesAreConvictedAtTheBarOfALargeSite` failed with it, at 6.04% against 5%. There a ring's member was never exposed by an audit. Its odds fell from over 5 to 2.2 and 0.4,
just as those of the honest members above did. So a rule on the odds either pays it or shorts them. We left the test's limit and seed alone, and dropped the change.
In the other runs that still passed 5%, the largest payments mostly went to newcomers that reached the usual bar, or whose claims lay within the timing error.

**What is left.** With no early fall of the bar, a newcomer's odds still reach 12 or 30 beside the convicted. Their claims can explain more than the whole gap, and the posterior then favours everyone else.
We did not try to keep the totals from raising the odds of a claim that is smaller than the error in the convicted members' part.

**Test.** `TestKnownBugCheatsThatCannotBeDialledArePaid` in `internal/offline/evaluate`.

**Later.** From feature level 4 [convictions do not lower the bar](../owners-evidence.md#what-it-cost-in-credit).
