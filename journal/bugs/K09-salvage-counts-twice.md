# `salvage` counted upload twice

**Found by** the tests of salvage on seeded disks.

**How it showed.** Where a torrent shard's log ended before a member shard's snapshot, clients that ran on were counted again from the older counters.

**Cause.** The member shard cannot be set back, and the torrent shard's counters were kept.

**Fix.** For those members that shard forgets its counters, so each client's next announce is a base.

**What is left.** A window that was open in the older copy is judged again, which `TestKnownBugSalvageJudgesAWindowTwice` shows. Dropping its claims would leave bytes unjudged wherever the member shard
has no verdict yet, so a fix has to look each window up in the member's history. That was not built.

**Cost.** Those members lose what they did between the member shard's copy and their next announce.

**Test.** `TestSalvageCountsNoUploadTwice` in `internal/backup`.
