# N88. The status advised starting a node that ran and was refused

**Found by** the tester of changes to a cluster.

**How it showed.** After a split, a new node was given the new `torrent_shards`. The status said that it did not answer.

**Cause.** A greeting with other settings failed before any refusal was noted.

**Fix.** One function compares two greetings, and notes each reason. The status has a repair for each.

**Test.** `TestTheStatusNamesANodeWithOtherShardCounts` in `internal/cluster`.

**Cost.** None.
