# N201: a join behind a resent report was dropped

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** A witness without `stay` crashed, and came back with its last report and a new join in one request. That stay was never reported. A claim in it read `plausible`, and a convict's `guilty`.

**Cause.** A report ahead of an equal join made that join pass for a resent one.

**Fix.** From feature level 5 only a report that follows the join does, as promise 2 says.

**Test.** `TestAJoinBehindAResentReportIsWaitedFor`.

**Cost.** A witness without `stay` that resends a backlog out of order can mark verdicts.
