# N99: splits multiply the ended peers in `peer_records`

**Found by.** The tester of changes to a running cluster.

**How it showed.** After a split from 2 to 16 shards, `/v1/stats` gave 1,700 records where 300 is right.

**Cause.** The cold log's keys hide their torrents, so both halves keep all of it, and both counted it.

**Fix.** From level 5 a child notes how many records it inherited, and leaves them out until they expire. A restore into more shards does the same. The figure of a split below level 5 comes right when those records expire, after three days by default.

**Test.** `TestAnAgedClusterReadsTheSameAfterEveryKindOfSplitAndRestore`.

**Cost.** One number in each torrent shard's snapshot.
