# `cluster remove` on a starting node removed one that held replicas

**Found by** the tester who followed up the leads.

**How it showed.** Run on a node that had just started empty, the command removed a dead node whose disk three shards needed.

**Cause.** The check looked in that node's own status, which listed only itself.

**Fix.** The check follows a barrier on the roster, and answers 503 while any shard's members are unknown. The check of `cluster add` for a taken address had the same mistake.

**Cost.** No node can be removed while no replica of some shard answers.

**Test.** `TestAStartingNodeRemovesNoNodeThatMayHoldReplicas` in `internal/api`.
