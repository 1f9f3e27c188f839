# R77 and R78: does memory grow without bound under load?

**Found by** [the measurements of level 4](../cost-of-level-4.md), at whose end memory was still rising.

**An hour at full size.** Three nodes and the generator shared four cores, with 2 million peers, 800 witnesses and 11,000 announces a second. Windows and the interval were 3 minutes, so that is ten hours of the site.
The cores were full whenever windows fell due, and the generator fell behind, so the run says nothing of latency. None of the 400,000 totals was wrong.

| minutes | 5 to 9 | 15 to 19 | 25 to 29 | 35 to 39 | 45 to 49 | 53 to 57 |
| --- | --- | --- | --- | --- | --- | --- |
| Least memory that a node needed, MiB | 893 | 1,107 | 1,272 | 1,286 | 1,314 | 1,361 |

A node held at most 2.6 GiB. Its outboxes had under 12,000 items and its goroutines were under 620, with no trend. Windows waited 6 s at first, and 14 to 25 s from the sixth on.

**Many windows.** That need was still creeping up, but the scorer keeps up to 64 windows, and the run had 20. So one node took 12,000 peers through 360 windows of 2 s.
Its live heap, every 60 windows, was 127, 118, 117, 106, 118 and 137 MB. The last rise was mostly Raft's log, which a snapshot cuts.

**Result.** Nothing was seen to grow without bound while finalization keeps up. The early rise fits open windows and scorer states filling. Nothing was tuned.

**Suspects.** The hour ended with 846 of 400,000 members suspect, on a build from before [overloads were noted](refused-leechers-make-their-seeders-suspect.md).
The small run had that fix and no overload, and still ended with 8 of 2,400. Those came from the generator's witnesses: see [N370](N370-unassigned-witnesses-make-members-suspect.md).

**What stays (R78).** If finalization never catches up, claims gather in memory, and so do findings for a member shard that is slow but answers. The budget refuses only new peers. Refusing known ones would lose their bytes.
Spilling findings for a slow shard would bound those, but would make totals wait behind them. Neither was built.

**Cost.** None, since nothing was changed.

**Tests.** `TestTheShardsStateStopsGrowingUnderSteadyTraffic` in `internal/load/bench` guards the result for R77. Its state was 43 kB after 300 windows, and 55 to 56 kB from 600 to 2,400. For R78 there is `TestKnownBugClaimsGrowPastTheBudgetWhileWindowsWait` in `internal/core/torrent`.
