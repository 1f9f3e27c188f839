# R58: verdicts and totals came late on busy cores

**Found by** the black-box tests on starved machines. [The first attempt](../overdue-work.md) cut round trips.

## Totals behind an outage's verdicts

**How it showed.** With five nodes on two cores, totals were 18 s old after a member shard had been down for 48 s.

**Cause.** Findings that left memory were sealed into numbered batches, so all later usage waited behind them.

**Fix.** From level 5 they are shelved without a number, and get one when their turn comes. Usage passes them, and waits for at most eight batches of findings however long the outage was.
We had expected to need a second cursor in every member shard, backup and split. But a batch that only names its row is an ordinary one to all of those, and the member shard never sees a difference.

Two things had relied on the old order. The wait for a salvaged surplus took a shard's mark to cover its spilled findings, and now also asks for shelved ones. And usage had left memory only along with findings, so it now spills by itself.
Its tester found a third by reading. A salvage whose member shard is ahead of a torrent shard drops all that waits, which now included the shelved findings. Counting a row for each batch that the torrent shard's copy lacks still dropped 8,704 of 12,288, since spilled usage takes numbers too. So the salvage looks each waiting row up in the member shard's history, which costs one more pass over that. `TestASalvageKeepsShelvedFindingsBehindSpilledUsage` shows it.
A split or a restore into more shards numbers every row, so totals then wait behind them as before (`TestKnownBugTotalsWaitBehindShelvedFindingsAfterASplit`). That is open, and two remedies were weighed and not built. A split could wait until no row is shelved, which would hold it up just when a cluster is behind. Or a member shard could count each source's rows, so that the new shard's findings wait for that count and its usage for none. That is a second cursor in every member shard, backup and salvage.

Five real nodes took 2,500 announces a second while a member shard was down for 80 s. Totals were current 0.8 s after it had a leader before the change, and 0.1 s after. Each is one run on two cores, and all totals and credit were exact.

**Tests.** `TestTotalsPassAnOutagesVerdicts` and `TestAMemberShardHasNotHadAllWhileFindingsAreShelved` in `internal/core/pipeline`, and those of `shelf_test.go` in `internal/core/outbox`.

**Cost.** A rule and a section of the snapshot at level 5. A long backlog of verdicts takes about two more round trips for every eight batches, and waits until the outage's usage has been delivered.

## Verdicts on starved cores

**How it shows.** Three nodes on one core took 6,000 announces a second with windows of 6 s, and for 90 s shared that core with six busy loops. Windows waited up to 9, 14 and 21 s, and 3 s in the half minute after that. No total was wrong.

**Cause.** Each page of 256 windows takes at least three round trips, and those then last seconds.

**Attempts.** Fewer round trips showed no gain. With pages of 2,048 windows the waits were 14, 9 and 14 s, in one run. That is within the noise of such runs, and a larger page holds announces up for longer, so it was not kept.
The limit is processor time. Only refusing announces would give more of it to verdicts, and that is done only [where memory is short too](R77-R78-memory-under-lasting-load.md). We know no other remedy.
