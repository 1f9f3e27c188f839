# J22. One page of the feed took a node past its budget

**Found by** the tester of limits, on real processes.

**How it showed.** With 256 member shards one read gave 80 MB, and took a node from 306 to 947 MiB of a budget of 768.

**Cause.** A page took 1,000 accounts, and as many events and transfers, from every shard.

**Fix.** The shards take turns, the oldest cursors first, until the page has 8,000 rows. A share of the rows for each shard would not have been a bound: events and transfers come in whole deliveries of thousands. It would also have changed a query between nodes.

**Tests.** `TestShardsTakeTurnsInTheFeed` and `TestShardsThatAreDownKeepNoOtherFromItsTurn` in `internal/api`. In the tester's script the page has 5 MB, and the node reaches 394 MiB.

**Cost.** None with up to eight member shards. With more, a page reads them eight at a time, so 256 take 32 round trips in place of 4.
