# N8: a split loses torrents' seeding time

**Found by.** The tester of backups, and the design review.

**How it showed.** `seeded_ms` of each torrent that moved lost the time of its expired swarms.

**Cause.** That time is in the parent's archive, which a split does not copy, and only the owner's archive was read.

**Fix.** From level 5 the API asks every shard of the torrent's lineage, as it does for windows. Nothing had been deleted, so clusters that have split get the time back. Moving the rows at the split was no option: a command may not read the archive, and it would not have mended those clusters.

A deletion reaches only the owner. So an earlier shard's rows count only if the torrent is not deleted, and if they expired after it was last registered. A restore into more shards drops the others.

**Tests.** `TestATorrentKeepsItsSeedingTimeThroughSplitsUntilItIsDeleted`, and the aged cluster of N5.

**Cost.** Reading a torrent takes one more query for each split that moved it, and needs those shards to be up. The comparison is between two groups' clocks, so a directory that was ahead by more than a swarm's life would hide that swarm's time.
