# Held bytes expired while the cluster was down

**Found by** the tester of the core.

**How it showed.** After an outage longer than the expiry, an honest seeder's GiB was forfeited before its leecher could report.

**Cause.** A member shard compared with logged time, and kept no outages.

**Fix.** From level 3 it takes a gap of over five seconds in its housekeeping for an outage, and forfeits bytes only once they were held for long enough in served time.

**Cost.** After a long outage, bytes may wait for later ones of the same member to be due as well. An outage of a torrent shard alone does not stop the time.

**Test.** `TestHeldBytesDoNotExpireDuringAnOutage` in `internal/core/ledger`.

**Still open.** A member shard counts only its own outages, so held bytes expire while only their torrent's shard is down. The tester of the changes to credit found that, and `TestKnownBugHeldBytesExpireWhileTheirTorrentShardIsDown` in `internal/core/ledger` shows it.
