# A search over three or more requests

**Problem.** Two known bugs, about quick runs and about deaf Transmissions, were put down to the counter weighing only two requests at a time.

**The bound.** The oracle is such a search. Of 1,400 faultless histories of deaf Transmissions, 63 were low, by 0.18% of all upload, and it found a twin for only 7.
So it proves more than the counter paid. Its search of long histories can miss a world, so that is an upper bound. All but one of the 63 announce every 20 seconds.

**Decision.** Three changes are kept. Each column has the same 1,400 seeds in every row, and shows the low histories and the upload lost. None was too high.

| Change | Deaf, faultless | Deaf, with losses | Deaf, with tiers | With tiers and ids |
| --- | --- | --- | --- | --- |
| None | 63, 0.18% | 530, 7.46% | 391, 1.88% | 183, 0.30% |
| The least total over the orders of the kept facts, in 256 steps (`orders.go`), alone | 52, 0.17% | 529, 7.41% | 391, 1.88% | 178, 0.29% |
| A running announce follows the first request under its peer id (`ids.go`), alone | 44, 0.12% | 529, 7.43% | 391, 1.88% | 183, 0.30% |
| A second tier's equal `stopped` is no old copy, alone | 63, 0.18% | 530, 7.46% | 390, 1.88% | 183, 0.30% |
| **All three** | 38, 0.11% | 528, 7.38% | 390, 1.88% | 178, 0.29% |
| All three, with 64 steps | 42, 0.12% | 529, 7.41% | 390, 1.88% | 178, 0.29% |
| All three, with 4,000 steps | 36, 0.10% | 528, 7.34% | 390, 1.88% | 178, 0.29% |
| The first two, with 4,000 steps at every request and 16 facts | 37, 0.11% | 525, 7.16% | 385, 1.78% | 170, 0.27% |

The guess was partly wrong: one missing use of the axiom Tiers gained more than the search. More steps and facts gain little. A search that uses all 256 steps took 29 µs on a busy machine.
It runs only for a Transmission with two facts within a patience. Redirects of the faultless group rose from 17.2 to 17.5%.

None was too high in 84,000 histories with new seeds, or in 150,000 for each version against the oracle. Beside another tracker, the same 2 of 6,000 were too high with and without the first two changes.
The search at first counted 330 MiB of 220 at a switch of level, since an inherited fact has no peer id. It is now off beside such a fact. That guard came after these runs.

## The oracle

- It let a tier run before the reply to its `started` existed, and so refuted `ids.go` in 2 of 20,000 histories for each version. It now excludes that, and all of 400,000 histories of the model keep the narrower rule.
  The twin of one recording, `transmission-seeder-removed-url` without ids, was such a world. It is now under the known bug, and `transmission-seeder-edited-url`, which has a twin, has left it.
- Its rule that parts two `stopped`s excluded 12 of those 400,000. In the one that we read, the second had been given up. The rule is now wider, and excludes none.
- A second developer checked the three [earlier narrowings](edits-amid-replies.md). The two for Transmission exclude none of the 400,000. aria2 has no model, but in `aria2-seeder-stop-slow` it holds its `started` until the slow reply has come.

## What is left

Of the 38, 7 have a twin. Partial seeds are 19 of the other 31. They say `paused` for every event but `stopped`, so neither the oracle nor the counter can date their announces.
The search does not try which tier has which URL. It also does not store its result in a fact, so a later run can absorb the gain. [All three were tried later.](deaf-remedies.md)
