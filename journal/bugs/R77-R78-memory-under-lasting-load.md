# R77 and R78: does memory grow without bound under load?

**Found by** [the measurements of level 4](../cost-of-level-4.md), at whose end memory was still rising.

**An hour at full size.** Three nodes and the generator shared four cores, with 2 million peers, 800 witnesses and 11,000 announces a second. Windows and the interval were 3 minutes, so that is ten hours of the site.
The cores were full whenever windows fell due, and the generator fell behind, so the run says nothing of latency. None of the 400,000 totals was wrong.

| minutes | 5 to 9 | 15 to 19 | 25 to 29 | 35 to 39 | 45 to 49 | 53 to 57 |
| --- | --- | --- | --- | --- | --- | --- |
| Least memory that a node needed, MiB | 893 | 1,107 | 1,272 | 1,286 | 1,314 | 1,361 |

A node held at most 2.6 GiB. Its outboxes had under 12,000 items and its goroutines were under 620, with no trend. Windows waited 6 s at first, and 14 to 25 s from the sixth on.

**An hour at the brief's peak, scaled.** Three nodes of 4 cores carry that peak, so two cores for three nodes and the generator got a sixth of it: 333,000 peers, 67,000 members, 25,000 torrents, 133 witnesses and 3,333 announces a second. Windows and the interval were 100 s. Tests shared those cores, and the build was from before the fix of R78.

| minutes | 0 to 9 | 10 to 19 | 20 to 29 | 30 to 39 | 40 to 49 | 50 to 59 |
| --- | --- | --- | --- | --- | --- | --- |
| Least memory that a node needed, MiB | 284 | 370 | 379 | 407 | 408 | 421 |
| Most that one held, MiB | 726 | 753 | 797 | 832 | 825 | 826 |
| Most items in a node's outboxes | 4,267 | 3,819 | 4,514 | 5,580 | 3,600 | 4,934 |

Nothing was refused, no total was wrong and nobody was suspect. Windows waited 12.5 s at most, and p99 was 609 ms.

**Many windows.** In both the need was still creeping up, but the scorer keeps up to 64 windows, and the runs had 20 and 36. So one node took 12,000 peers through 360 windows of 2 s.
Its live heap, every 60 windows, was 127, 118, 117, 106, 118 and 137 MB. The last rise was mostly Raft's log, which a snapshot cuts.

**Result.** Nothing was seen to grow without bound while finalization keeps up. The early rise fits open windows and scorer states filling. Nothing was tuned.

**Suspects.** The hour ended with 846 of 400,000 members suspect, on a build from before [overloads were noted](refused-leechers-make-their-seeders-suspect.md).
The small run had that fix and no overload, and still ended with 8 of 2,400. Those came from the generator's witnesses: see [N370](N370-unassigned-witnesses-make-members-suspect.md).

`TestTheShardsStateStopsGrowingUnderSteadyTraffic` in `internal/load/bench` guards that result. Its state was 43 kB after 300 windows, and 55 to 56 kB from 600 to 2,400.

## R78: memory grew for as long as verdicts fell behind

**Cause.** Nothing downstream held anything upstream back, in three places. The budget refused only new peers, so known ones' claims gathered in the windows. Findings left memory only after a failed delivery, so those for a slow member shard stayed. And a member shard's inbox took findings however slowly it judged them.

**Fix.** From level 5 each has a bound.

| where | bound |
| --- | --- |
| Claims | From 80% of the budget, a torrent whose windows are a window and a minute late refuses routine announces that would add one. Counters are cumulative, so the bytes come with the next announce that is taken. |
| The outbox | 32,768 findings are [shelved](R58-late-verdicts-and-totals.md) whether or not a delivery fails. |
| The inbox | While it is full, couriers keep their findings. |

The refusal is by torrent and in the shard, so a window that cannot be scored stops nobody else. It is noted as any shortage is, so nobody is suspected for it. Audited members are not refused, and nor are idle seeders unless their records have already been retired.
Merging a late peer's claims would have refused nobody, but verdicts would then depend on the load.

A first version refused after it had found the record. A peer that had lapsed meanwhile was then recalled and retired at each try, which added 176 bytes each time, where a claim adds 33.

**On real nodes.** Three had a budget of 110 MiB, windows of 1 s, 10,000 torrents and round trips of 160 ms, so finalization fell behind by nearly a second each second. Refusals began when it was 60 s late, and were 4% of 800,000 announces.
Once the delay had ended it caught up, with no wrong total and no suspect among 20,000 members. That run shows the refusals and the recovery. Its claims were too few to show in the process's memory, so only the tests show the bound.

**What is left.** An announce with an event is always taken, since stock clients do not repeat a `stopped`. `TestKnownBugStopsStillAddClaimsPastTheBudget` shows that those still add up, which matters only if finalization cannot keep up with them alone. Moving open windows to the disk would bound that too, and was not built.

**Tests.** `TestClaimsStopGrowingPastTheBudgetWhileWindowsWait` and `TestOnlyClaimsOfATorrentThatIsBehindArePutOff` in `internal/core/torrent`, and `TestFindingsThatAreJudgedTooSlowlyLeaveMemory` in `internal/core/pipeline`.

**Cost.** A known peer can now be told to try again. If that lasts, it leaves the lists, and a crash loses more of its bytes. A courier asks one more question for every 16,384 findings.
