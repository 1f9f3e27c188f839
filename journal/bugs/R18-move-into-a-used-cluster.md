# R18: a move into a used cluster, or both hashes of a hybrid

**Found by.** The developers, who had documented both as limits.

**How it showed.** A site that moved by hand into a cluster that had mirrored its traffic added that upload to its members again. A hybrid whose hashes are registered as two unrelated torrents counts twice.

**Cause.** A reader of the feed adds each total from zero. Only the bridge looked at what the cluster had before. An announce does not name a hybrid's other hash, and the two swarms lie in different shards.

**Fix.** `--loading`, which begins every move, is refused in a cluster that has counted bytes. A site whose reader already has those totals says so with `--earlier-totals-applied`, as the bridge does. Subtracting the earlier totals in the feed was rejected: bytes that are pending or held at the move would still be paid later, and a reader that has seen the totals would find them fallen.

**The hybrid is still open.** Its two announces have the same peer id and counters, so the evidence exists. But they may reach different nodes, and the first place where both meet is the member's shard, which gets sums without peer ids. Pairing rows by equal size would join unrelated torrents and lose their credit. Uploading the file, or giving `info_hash_v2`, ends it for a torrent.

**Test.** `TestAMoveIntoAClusterThatHasCountedBytesIsRefused`, and `TestKnownBugAHybridThatIsRegisteredAsTwoTorrentsCountsTwice` for the open part.

**Cost.** A bridge of an earlier release can no longer move into a used cluster.
