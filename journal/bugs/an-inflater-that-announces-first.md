# An inflater that announces first was paid

**Found by** the developer of the tests. `TestInflatersAreConvictedFakersUnpaidAndHardHonestClientsSpared` failed in one of nine runs with real clients.

**How it showed.** A referred member of the ring had 2.3 MB of fake bytes credited, against a limit of 2.1. The failed run kept no verdicts. In a later one, that member's first verdict paid 9.45 MB of a claim of 24.9, for 2.26 sent,
and its later held claims hid that. In a written trace an inflater gets 6.4 of 11 fake copies, and four honest seeders 68% of their upload. If they announce before the window's end, it gets none and they get all. Level 2 gives the same figures.

**Cause.** The open period's estimate cuts all claims alike, those after the window included. The inflater was the period's only account, so its share of that estimate passed for proved.

**Fix.** From level 3, where a claim is larger than the gap, the scorer works out what the other members' later claims may lack. If that is over a tenth of what the totals seem to prove, the period stays open for them, and pays only what they cannot take.
Their share of the estimated gap alone was tried first. It left the inflater 34 and 83% of its claim when the seeders announced 5 and 25 minutes after the window, since an even rate puts their bytes after the downloads had ended. So it also counts what no download to come can cover.

It first counted only uploaders with no account in the period, and its tester showed that one earlier report of 1 MiB undid it. It then weighed only the largest account, which the same tester made an honest seeder.

**Cost.** Such a swarm's first credit comes a window later. Without audits, on 400 members and seeds 83000 to 83011, `ring` went from 98.16/4.37 to 98.23/4.32, and `hard` from 92.83 to 92.87%. So the bug was no large part of what rings are paid.

**The test with real clients** for a while left out the excess that verdicts paid in a ring member's first swarm, because of this bug. After the first version of the fix that excess was 2.5 to 10.6 MB in three runs of seven, and one would have failed without that. After the second it was at most 0.1 MB in four. A reviewer found the old limit right, and it is back.

**Test.** `TestAnInflaterGainsNothingByAnnouncingFirst` in `internal/core/score/v2`.

**A neighbour of this bug is open:** [an inflater can pass for the only first seeder](an-inflater-passes-for-the-only-first-seeder.md).
