# A restore within five seconds of its backup lost a Transmission's bytes

**Found by** the tester of the operator's tools. 79328b7 was exact.

**How it showed.** A script moved a small site, which served again 1.2 seconds after its backup. Transmission had reported to the old cluster in between, and 300 of its 1,200 MiB counted.

**Cause.** A tracker id's totals pass for counted unless the shard has lost its past since the id was made. The lost time was the outage that follows the restore's mark, and a gap of under five seconds made no outage.

**Fix.** The first entry after the mark always skips its gap. The feed still lists only outages of over five seconds.

**Cost.** A log that follows such a restore is applied differently, so the sample of the unreleased fourth release was recorded again. No earlier release marks a restore.

**Test.** `TestTrackerIDsCarryWhatALostClusterHeardHoweverSoonTheRestore` in `internal/core/torrent`.
