# F10: after a restore, a client that resumed since the backup counts nothing

**Found by** the tester of the operator's tools.

**How it showed.** The restored cluster acknowledged eleven announces and counted 0 of 900 MB.

**Cause.** The `started` had gone to the lost cluster, and lower counters open no run without one.

**Fix.** A restored shard sees the time since its backup as an outage. From level 3 a peer that was last heard before an outage needs no start: lower counters that cannot be a straggler's open a run. A mark that only a restore sets would be narrower, but would have to pass through the backup's format.

**Cost.** After any outage, a second machine behind the same address and port, under the same id, can be taken for a restart once.

**Tests.** `TestAResumeThatOnlyALostClusterHeard` in `internal/core/torrent`.

**Later.** The rule now [needs a restore](an-outage-opens-a-run.md), and [the tracker id](../tracker-id.md) also carries the runs that only the lost cluster heard (`TestTrackerIDsCarryWhatOnlyALostClusterHeard`).
