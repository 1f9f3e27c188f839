# Held bytes expired while the cluster was down

**Found by** the tester of the core.

**How it showed.** After an outage longer than the expiry, an honest seeder's GiB was forfeited before its leecher could report.

**Cause.** A member shard compared with logged time, and kept no outages.

**Fix.** From level 3 it takes a gap of over five seconds in its housekeeping for an outage, and forfeits bytes only once they were held for long enough in served time.

**Cost.** After a long outage, bytes may wait for later ones of the same member to be due as well.

**Test.** `TestHeldBytesDoNotExpireDuringAnOutage` in `internal/core/ledger`.

**A torrent shard's outage** had the same effect, as the tester of the changes to credit found: the leecher could not report, and the member shard went on. A member shard does not know which torrents its held bytes are from. So while expiry is on, each round of housekeeping first reads from every torrent shard, and its time counts only if all answer. That costs one read a round for each pair of shards, and a shard that stays down puts off all expiry. `TestHeldBytesDoNotExpireWhileATorrentShardIsDown` in `internal/core/pipeline` shows it.
