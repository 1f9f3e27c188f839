# Readers of the feed spin while a shard is away

**Found by.** The tester of the follow-up fixes. It came with a fix of this round, and was never released.

**How it showed.** With a member shard down, the bridge of 79328b7 sent an idle site's database about 1,000 statements a second, up from 10.

**Cause.** A delayed page says `more`, and readers are told to ask again at once.

**Fix.** The node holds a page for half a second if only a delayed shard may have more. That mends readers that we cannot change.

**Test.** `TestTheFeedGoesOnWithoutOneShardAndSkipsNothing`.
