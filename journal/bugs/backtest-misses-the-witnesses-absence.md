# A backtest paid claims that the cluster would still hold

**Found by** `TestBacktestOfAnAuditedTraceEndsWhereTheLoopDid`, once the planner asked for more first pieces.

**How it showed.** Two members were paid from the trace, and held in the run that had written it.

**Cause.** A small claim waits for a piece while witnesses are at work, and a shard learns of that from the planner's rounds. A trace has no such line, so its shards never saw the witnesses stop.

**Fix.** A trace with assignments tells all shards that witnesses are at work, once an interval and with each assignment, until it ends. A small claim near its end is therefore still held.
At first only assignments did. Two intervals without one then passed for an absence, and the scorer's tests, which assign seldom, failed. Telling them only at the end left one member 7 kB apart.

**Test.** The same, unchanged.
