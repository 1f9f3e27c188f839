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

**Not taken.** The community of `fakers-excused-known` in `TestKnownBugCheatsArePaid` went from 93.8 to 100%, past its bound. Other scenarios' honest credit was not compared, and honest members beside a ring wait up to twelve hours longer.
The code is on the branch `next/patient-bar`.
