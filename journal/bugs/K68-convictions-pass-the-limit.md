# Simultaneous convictions passed the limit at which the cluster pauses

**Found by** reading, before the release.

**How it showed.** With a limit of 3, eight cheats whose verdicts fell together were all convicted.

**Cause.** Each member shard convicted by itself, and the directory's leader counted afterwards.

**Fix.** From level 3 the directory issues a permit for each conviction, up to the limit. A shard first judges a batch's suspects and audited members on copies. If that convicts, it leaves the batch, and the courier fetches the permits and delivers it again. A member without a permit is judged as if convictions were paused, and its step says so, for replay. The cluster also pauses once the permits are used up, since a pardon gives none back.

Two other ways were weighed and not built. Sharing the limit out among the shards strands permits on one that is down, and delays a conviction by a verdict whenever its shard has none. Holding every conviction until its permit comes delays all of them.

**Cost.** Suspects' findings are judged twice. A batch that convicts takes two more commands, one in the directory.

**Test.** `TestSimultaneousConvictionsStopAtTheLimit` in `internal/api`.
