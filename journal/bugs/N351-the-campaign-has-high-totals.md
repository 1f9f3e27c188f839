# N351: the manual's campaign has totals that are too high

**Found by.** The developer who brought the check of 2% lost upload back into CI.

**How it showed.** `TestBothCountersOnGeneratedHistories` with `-compared 20000` failed on nine seeds, all with late requests. One is of a Transmission 4 that echoes, and is 0.2% too high. Eight are of deaf clients, and one of those counts double. The counter of level 3 is too high on none of them, and the fifth release passes its own test on those seeds.

**Cause.** Not traced. CI ran 120 histories for each row, and the whole campaign had not been run at level 5.

**Fix.** None. CI now runs 2,000 histories for the rows that have a target.

**Test.** `TestKnownBugAFewGeneratedHistoriesWithLateRequestsCountTooMuch`.

**Cost.** CI takes about a minute more of one core.
