# A member shard's outage closed the whole tracker during a takeover, and slowed the bridge

**Found by** the second tester of the clients and connectors, the first by reading.

**How it showed.** A bridge that began its move while a member shard was away closed the cluster, and then waited for that shard. A running bridge read the other shards' backlog at 2,300 members a second, in place of 5,600.

**Cause.** The move closed the cluster before it read the feed. The exporter rested for a second after every page that was `delayed`.

**Fix.** The move first waits for a page that every shard has answered. The exporter rests only after a delayed page that is empty.

**Test.** `TestATakeoverKeepsTheClusterServingWhileAMemberShardIsAway`. The rest is a speed, and has none.

**What is left.** A member shard that goes away during the move, which takes under a minute, keeps the cluster closed until it returns. The move cannot end without that shard's opening balances,
and nobody may be served before the move has ended. Clients are told to try again, so no answer is wrong.
