# R58: verdicts and totals come late on busy cores (open)

**Found by** the black-box tests on starved machines. [The first attempt](../overdue-work.md) cut round trips.

**How it showed.** Three nodes on one core took 6,000 announces a second with windows of 6 s, and for 90 s shared that core with six busy loops. Windows waited up to 9, 14 and 21 s, and 3 s in the half minute after that. No total was wrong.

**Cause.** Each page of 256 windows takes at least three round trips, and those then last seconds. After an outage, totals also wait behind the spilled findings, since both share one sequence of batches.

**Attempt.** With pages of 2,048 windows the waits were 14, 9 and 14 s, in one run. That is within the noise of such runs, and a larger page holds announces up for longer, so it was not kept.

**Left to try.** A sequence of its own for usage would let totals pass the findings. It needs a second cursor in every member shard, backup and split.

**Test.** `TestKnownBugTotalsWaitBehindAnOutagesVerdicts` in `internal/core/outbox`.

**Cost.** None, since nothing was changed.
