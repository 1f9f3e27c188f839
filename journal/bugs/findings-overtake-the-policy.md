# A backlog was judged under rules that had been replaced

**Found by** the tester of the core.

**How it showed.** Enforcement went from `observe` to `hold` while a member shard was down. On its return the shard paid 4 of 12 later fakers in full.

**Cause.** The policy reached a member shard only by its housekeeping, which raced the waiting batches.

**Fix.** A courier brings the policy ahead of any batch, and a change of policy tells the member shards at once.

**Cost.** One more command for each pair of shards, after a change of policy or of leader.

**Test.** `TestABacklogDoesNotOvertakeThePolicy` in `internal/core/pipeline`.
