# F46: deadlines run while the directory is down

**Found by** the tester of the core.

**How it showed.** With two of the directory's voters down for 40 s, every node refused every report. Torrent shards that kept their majority went on, and 16 of 24 honest verdicts were final as `insufficient_evidence`.

**Cause.** A shard's leader ticked whether or not requests could reach the shard, and only a gap in its own log is an outage.

**Fix.** A tick follows a barrier on the directory, which every witness report needs too. Without ticks or announces the shard's log has a gap, so no command changes and this holds at every level.

**Cost.** One read of the directory for each tick. A leader that is cut off from the directory alone finalizes nothing meanwhile. Announces are served for 4 s after the directory is lost, and that time still counts.

**Tests.** `TestNoDeadlineRunsWhileTheDirectoryIsAway` in `internal/core/torrent`.
