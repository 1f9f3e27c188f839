# `salvage` counted upload twice

**Found by** the tests of salvage on seeded disks.

**How it showed.** Where a torrent shard's log ended before a member shard's snapshot, clients that ran on were counted again from the older counters.

**Cause.** The member shard cannot be set back, and the torrent shard's counters were kept.

**Fix.** For those members that shard forgets its counters, so each client's next announce is a base.

A window that was open in the older copy was also judged again. Dropping its claims would leave bytes unjudged wherever the member shard has no verdict yet, and change the books of the
other members. So `salvage` looks the open windows up in the member shard's history, and the torrent shard keeps the list for a horizon and sends none of those findings again.

**What is left.** A snapshot below level 3 has no place for the list. `replay` of such a window may differ, since the verdict's own inputs were on the lost disks.

**Cost.** Those members lose what they did between the member shard's copy and their next announce. Such a salvage reads the member shard's history once for each torrent shard that is behind it.

**Test.** `TestSalvageCountsNoUploadTwice` and `TestSalvageJudgesEachWindowOnce` in `internal/backup`.
