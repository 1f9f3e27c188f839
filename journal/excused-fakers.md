# A bound on excused fakers that failed at level 6

## The problem

`TestKnownBugCheatsArePaid` required that ten communities of `fakers-excused-known` pay at most 95% of the fake bytes. The sixth release paid 92.2% there, and level 6 paid 96.1%. Either a new rule had made the bug worse, or the communities had only been drawn anew.

## What was measured

| comparison | level 5 | level 6 |
| --- | --- | --- |
| The test's ten seeds | 92.2 | 96.1 |
| The same without the floor, without sure bytes, and without sparing regulars | | 95.5, 96.1, 97.6 |
| Seven blocks of ten seeds | 90.1 to 95.7 | 88.3 to 97.2 |
| The mean of those 70 | 92.8 ± 1.2 | 94.9 ± 1.1 |
| 48 paired seeds | 90.3 | 1.0 ± 0.6 more |

So the test was too noisy for its margin: the release itself fails it on one block in seven. But there is probably a small true rise too. Six paired seeds rose by 8 to 15 points. Without the floor three of those fell back, and without sparing regulars one did.

The first guess was that the floor pays the fakers. It cannot, since they send no piece. More likely it pays honest members, whose held bytes then draw fewer audits to those swarms. That was not traced, and no remedy was tried.

## The choice

| option | verdict |
| --- | --- |
| Raise the bound | No. That hides any rise. |
| Twenty unpaired seeds | Tried. They gave 96.6%, and the noise stays. |
| Take the floor out | No. The test still fails, and small honest seeders wait for days again. |
| Twenty paired seeds in its place, with a bound on the rise | Tried. A reviewer found it less strict, since it lets the true rise pass and its baseline ran today's code. |
| **Keep the old communities and limit as an open bug, and add the paired ones with a fixed bound** | Chosen. |

The paired communities pay 92.3% at level 5 and 93.7% at level 6. Their bound is 94.8%, and their results were known when it was chosen.

The same open bug has the limit of 70% on liars who are convicted or referred, which [one flaky community misses](paying-the-honest-sooner.md#tests-that-depend-on-one-draw). Neither miss is fixed.

## An attempt that passed the test and was not taken

[A patch](patches/floor-counts-as-held.patch) lets the audit planner count the bytes that only the floor has paid as if they were still held. If the floor drew audits away, that would bring them back.

| percent | level 5 | level 6 | with the patch |
| --- | --- | --- | --- |
| Excused fakers' bytes paid, in the test's ten seeds (limit 95) | 92.2 | 96.1 | 94.4 |
| The same in the twenty paired seeds | 92.3 | 93.7 | 94.5 |
| Flaky liars decided, in the test's one seed (limit 70) | 83 | 67 | 79 |
| The same in sixteen seeds | 88.0 ± 1.6 | 84.7 ± 2.3 | 83.9 ± 1.4 |

With it the open bug's test meets both limits. But both larger samples are a little worse with it, so it only draws the test's communities anew, and it would spend audits on honest members for nothing. The guess that the floor starves the audits was wrong.
The sixteen seeds do not show that level 6 decides fewer liars: the difference is 3.3 ± 2.8 points. Two of them miss the limit at level 6, and none at level 5.
