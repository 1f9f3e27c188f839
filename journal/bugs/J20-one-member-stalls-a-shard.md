# J20. One member, within its rate, stopped a torrent shard for minutes

**Found by** the tester of limits, on real processes.

**How it showed.** A member filled 64 accounts with skipped `seq` numbers, and then sent `stopped` as ever new Transmissions. A quiet torrent of that shard refused 145 of 149 announces.

**Cause.** An unknown client decoded all of its member's accounts in the swarm, whole. The leader bounded its backlog by bytes, so it logged minutes of such work. Past 1.5 s of backlog each batch was also sent again, which voided its answer and added to the work.

**Fix.** Walks read an account's bits or its head, whose cost does not grow with it. From level 7 the two that need all of it stop after so many bytes, a member's accounts share a quota of steps, and a member's claims are merged once it has made too many in a window. A leader that is behind takes only what it applies in a second, and further announces wait at their nodes. See [what one sender can cost](../one-senders-cost.md).

**Tests.** `TestANewClientDecodesFewOfItsMembersLargeAccounts`, `TestATickEndsTheWaitsOfOnlySoManyLargeAccounts`, `TestAMembersAccountsShareAQuotaOfSteps` and `TestAMemberThatFloodsAWindowHasItsClaimsMerged` in `internal/core/torrent`, and `TestALeaderLogsNoMoreThanItCanSoonApply` in `internal/cluster/replica`. In the tester's script 0 of 477 announces are refused, and the slowest takes 0.03 s.

**Cost.** Each claim looks through eight counters, twice if it is not merged. `BenchmarkAnnounce/leader`, timed alternately before the quota of steps was added, took 8.25 to 9.05 µs before and 8.74 to 9.65 µs after. The medians differ by 2%, and the sandbox waited at most 0.01 s for its cores. A snapshot has two more sections. A member past its quota of steps has old missing numbers refused sooner.
