# A backtest paid claims that the cluster would still hold

**Found by** `TestBacktestOfAnAuditedTraceEndsWhereTheLoopDid`, once the planner asked for more first pieces.

**How it showed.** Two members were paid from the trace, and held in the run that had written it.

**Cause.** A small claim waits for a piece while witnesses are at work, and a shard learns of that from the planner's rounds. A trace has no such line, so its shards never saw the witnesses stop.

**Fix.** Each assignment in a trace tells all shards that witnesses are at work. Two intervals without any assignment then pass for their absence, which only holds bytes longer.

**Test.** The same, unchanged.
