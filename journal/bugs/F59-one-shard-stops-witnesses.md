# F59: one torrent shard without a majority stops every witness

**Found by** the tester who followed the other reports' leads.

**How it showed.** With 2 of 12 torrent shards down, every poll got 503. On sound shards 9 of 10 honest verdicts were `insufficient_evidence`, and a pair without data was paid 4 copies of 4.

**Cause.** A poll failed for any shard's error, and the witness sent its spool strictly in order.

**Fix.** A poll waits only a second for shards whose last call failed, names those that did not answer, and hands out the rest. The witness does not take their tasks for withdrawn. It sends each shard's events in a lane of its own.

The first version gave every shard only that second, and would have starved one that is slow in a storm.

**Cost.** Polls take a second while a shard is away, and the first takes a call's whole timeout. A witness of an earlier release takes a missing trial for withdrawn, and reports it as not requested.

**Tests.** `TestAShardThatIsAwayHoldsUpNoOthersTasks` in `internal/api`, and `TestAShardThatIsAwayHoldsUpNoOthersEventsAndEndsNoTrial` in `internal/witness`.
