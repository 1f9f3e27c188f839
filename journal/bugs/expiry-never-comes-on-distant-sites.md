# Held bytes never expired with many distant torrent shards

**Found by** the second tester of the changes to credit. [Stopping expiry in an outage](expiry-runs-in-an-outage.md) caused it.

**How it showed.** With 48 torrent shards on sites 80 ms apart and an expiry of 20 s, nothing was forfeited in 100 s.

**Cause.** Housekeeping read from the shards one after another. Each round took over five seconds, and so counted as an outage. The pause switch waited as long.

**Fix.** A node calls all torrent shards at once, also to keep windows. The tester's script forfeits after 20 s.

**Cost.** None.

**Test.** `TestHeldBytesExpireWithManyDistantTorrentShards` in `internal/core/pipeline`.
