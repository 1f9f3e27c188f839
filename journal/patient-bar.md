# A higher bar beside a ring

**Problem.** A ring is paid about 3% of its fake bytes, against a target of 1%. Four bad communities showed two causes.
A member with a good record began to lie, and was paid 47 GB at age 4, less than three hours before its conviction. Others began to lie in the run's last hours, and were never flagged.

**Tried.** While witnesses are at work and the unexcused gap is over half the downloads, the bar is 100 until age 16.
These are 44 paired communities from seed 4200001, of 200 members for two days, with a ring and the four public tools. The four traced ones are among them.

| | before | with the bar |
| --- | --- | --- |
| The ring's fake bytes paid, pooled | 1.78% | 1.03%, a change of −0.75 ± 0.20 |
| The mean and the worst community | 2.8 and 24% | 1.7 and 19% |
| Honest credit | 97.94% | 98.27%, a change of +0.33 ± 0.28 |
| Bytes that witnesses took | 0.62% | 0.68% |

Odds of 200 until age 24, from a gap of a quarter, ran on only three seeds.

Feature level 4 did not take it, since the community of `fakers-excused-known` in `TestKnownBugCheatsArePaid` went from 93.8 to 100%, and other scenarios' honest credit had not been compared.

**Taken at level 5,** for crowds of six or more outside storms. What overdue leechers and canaries explain is no part of the gap: without that, the test of ghost leechers' seeders fell to 99.25%, though a new draw may have done that too.
These are changes in points against level 5 without the bar, on paired seeds with 200 members for two days. They were measured before storms and those bytes were left out.

| community | seeds | honest bytes credited | the ring's fake bytes paid |
| --- | --- | --- | --- |
| A ring and the four tools | 30 | +0.12 ± 0.06 | 1.20 to 0.99% pooled, and 2.1 to 1.5% on average |
| `ring` | 40 | -0.05 ± 0.05 | -0.13 ± 0.04 |
| `ring-informed` | 100 | -0.05 ± 0.09 | 0.00 ± 0.09 |
| `ring-hiding` | 67 | -0.27 ± 0.22 | -0.13 ± 0.12 |

So it helps only where audits can reach the ring, and [does not end the worst cases](bugs/R47-rings-are-paid-much-in-some-communities.md): 30 further communities with the four tools paid the ring 2.7% on average, and 32% at worst.
One seed gives most of `ring-hiding`'s fall. In another that we traced, the audits had been drawn anew, and a fast honest member sent more into the ring's swarm. Honest members beside a ring wait up to eight hours longer.
