# Five stricter rules for the counter, one at a time

## Problem

Nine known issues have totals that are too high. A stricter design counts a reset only from a request that an echo or a ticket has dated, and lets no copy prove anything.
It is in [a patch](patches/count-only-what-is-dated.patch) to 450a7c56, with [its campaign](patches/campaign-of-counters.patch). None of the nine tests then counts too much, and the counter has 2,492 lines in place of 4,332.
But deaf clients that keep the interval lose 0.4% with no fault, measured clients behind a mirror lose 2.7%, and 61 ordinary tests fail. Those figures are its author's, and were not measured again.

So each of its rules was put into today's counter alone ([the patch](patches/five-stricter-rules.patch), to adc75710). A rule was to be kept if it ended an issue, and histories without faults stayed as exact.

1. An undated request counts only what holds in every order.
2. A request that repeats an earlier one dates nothing, but for a start after a `stopped` of a client that is known to reset.
3. A deaf client's fall gets no ticket unless a start has come since the higher reading.
4. Redirect at every interval.
5. (a) Never take two of Transmission's URLs for one tier. (b) Without ids, a `stopped` that can hold the run before adds nothing to it.

## Results

Which tests no longer count too much:

| issue | 1 | 2 | 3 | 4 | 5a | 5b |
| --- | --- | --- | --- | --- | --- | --- |
| A late announce passes for the next run's | all | | | all | | |
| Kept totals and a copied start (3 cases) | 1 | 2 | | 1 | | |
| An old start follows its redirect | | all | | | | |
| Two deaf machines at one endpoint | | all | | | | |
| A late `stopped` across the switch | | | | | | |
| Another tracker in a tier | | | | | all | |
| A second tier under one name (5 cases) | | | | | | 3 |
| A replaced tier | | | | | | all |
| A few generated histories (3 seeds) | all | | 1 | | | |

The low histories of 1,000 in which no request is lost or late. An empty cell is as today.

| histories | today | 1 | 2 | 3 | 4 | 5a | 5b |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [Plain](plain-histories.md), in a log | 29 | 437 | 100 | | | | |
| Plain, following redirects | 5 | | 75 | | | | 23 |
| Plain, following none | 33 | 437 | 103 | | | | |
| Plain, at a short interval | 29 | 419 | 101 | | 79 | | 30 |
| Generated deaf clients | 48 | | 83 | 49 | | | |
| The same, following no redirect | 23 | 162 | 111 | 24 | | | |
| Deaf Transmission | 27 | | | | | | 109 |
| Measured clients behind a mirror | 12 | 137 | 13 | | | | 26 |
| Measured clients | 0 | | | | | | |
| Transmission that changes to a backup URL | 189 | | | | | 328 | |

## Decision

**No rule was taken.** Each that ends an issue makes far more plain histories wrong.

- Rule 4 ends the first issue only in its test, whose client follows redirects. The issue is about one that follows none.
- Rule 3 ends no issue, and costs a little.
- Rule 5a came closest, since a change to a backup URL takes a fault. But it doubles the loss of a real Transmission whose first URL is down, from 0.8 to 1.5%. What it mends needs a foreign tracker in a private torrent's tier, and a hung request too.

We had hoped that a rule would be cheap once plain histories had signs of their own. That was wrong: most of these tests send just what a plain history does, so no rule can tell them apart.

**A copied start after a `stopped` of 50, and then 80,** counts 130 under each rule if the peer id is qBittorrent's. A plain pause sends the same, and that client resets at each one.
The total of 80 would need a qBittorrent that keeps its totals and loses its resume.

**Across the switch,** a narrow remedy was kept. A series that has no legs of the runs that level 4 paid no longer adds a run for a lower `stopped`, which takes the old test from 1,045 to 780 of 780.
A late `stopped` that passes the present run still counts 593 of 480. Refusing that would lose the last rise of every resumed client at the switch.
