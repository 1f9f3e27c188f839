# R84: a rehearsed restore posted to the real webhooks

**Found by** the developers, who documented it.

**How it showed.** A cluster from `restore --dir` has the old one's webhooks, so staff could be told of its repairs and cases as if they were the live cluster's.

**Cause.** Nothing told a rehearsal from a restore.

**Fix.** A real restore ends by leaving "moving in", and a rehearsal does not. Until then a restored cluster keeps its own events, other than tests, and [the old cluster's](N381-a-rehearsal-posts-old-events.md).

**Test.** `TestARehearsedRestorePostsNothing`.

**Cost.** After a real restore, events wait for that step, and `WebhookFailing` may fire meanwhile. A later move into a cluster that was once restored holds them too.

**The rest of R84.** The event that held up others is [N93](N93-one-event-blocks-a-webhook.md). A backup in one file that meets a leaderless shard or a stalled reader fails with an error, as the manual says, and breaks no promise. `TestKnownBugAShardWithoutALeaderForTenSecondsFailsABackupFile` shows the first.
