# Shards that move while the follower is away leave a gap in the backup

**Found by** the tester of backups and the operator's tools.

**How it showed.** Three nodes grew to six while the follower was stopped for 20 s. Two shards moved wholly to the new nodes, and those 20 s could not be restored, although the old nodes had every entry.

**Cause.** A replica that comes by a snapshot begins its tail there. A node fetched the earlier entries only in its first five minutes.

**Fix.** It looks for them for five minutes after each snapshot that it is sent, as after a start. A former holder keeps its tail, and answers too.

**Cost.** An idle node asks its Host twice a second whether a snapshot has come.

**Test.** `TestANodeThatHasRunForLongRefillsTheTailsOfShardsThatMoveToIt` in `internal/cluster`. The tester's script passes.
