# A reboot beside a full disk stops the cluster (open)

**Found by** the tester of the changes to replication and storage.

**How it showed.** Node 3 ran with a full disk, and machine 1 rebooted. Nothing was acknowledged for the 40 s of the run. The status named both the vouch and the full disk.

**Cause.** A rebooted replica cannot know that its disk is not an older copy, so it waits for a leader or for both other replicas. The one on the full disk shows as missing, and the third cannot lead alone.

**Not fixed, and no fix was tried.** Skipping the wait would let an old disk and a lagging node drop acknowledged writes, as in K7. A fix would have the full node answer with what it had synced before its disk filled, which needs its own proof that this disk is no older copy.

**Cost.** The cluster is down until there is room or the operator vouches. Nothing is lost.

**Test.** `TestKnownBugARebootBesideAFullDiskStopsService` in `internal/faultsim`, expected to fail.
