# One member shard's outage stopped the feed, cases and automatic actions for everyone

**Found by** the tester of stress, and for the spike limit, bans and cases the tester of the core.

**How it showed.** With one member shard down, `/v1/feed` and `/v1/cases` answered 503. Convictions passed the spike limit with no pause, and automatic bans stopped.

**Cause.** Whatever asked all shards failed if any one did.

**Fix.** The feed, the peer changes, cases, holds, witness machines, spend, a revocation's preview, a change of rules and the automatic round go on with the shards that answer. Replies say `delayed`, and cursors keep their place. `live_since` is 0 meanwhile, or a site would end the missing shard's peers. The round leaves the missing shard's bans alone, and counts its last known convictions. A read waits only 250 ms for a shard that failed the last one, since 4 s a page would still have throttled the feed.

Sums and lists that would be wrong with a part missing still answer 503: `/v1/stats`, circles, snatchers and a member's peers. The console does without the sums.

**Cost.** A node that takes the directory's lead during an outage does not know the missing shard's convictions.

**Test.** `internal/api/outage_test.go`, and `TestPagesSayThatAShardIsMissing` in `internal/console`.
