# R5: a continuous backup can have gaps, and one of two can stop unseen

**Found by.** The developers, and a lead of the tester of backups.

**How it showed.** After an absence of 15 minutes or 128 MiB, the moments until the next base cannot be restored. With followers to two places, the lag read 1.3 s when one had been stopped for 70 s.

**Cause.** Nodes keep a bounded tail, so that a backup never holds the cluster up. They kept only the latest report of any follower.

**Fix.** Each place has `lanternhold_backup_place_lag_seconds` and an alert, which also fires for a place whose first base never completes.

**The gap stays.** Any bound on what the nodes keep leaves one, and no bound would fill their disks with addresses. Nothing that was acknowledged is lost by it, since the next base has it all. Reusing the last base's history would shorten the gap. We rejected that, since the cluster may have gone back to old disks meanwhile, and the follower can no longer compare its last entry.

**Test.** `TestEachPlaceOfABackupHasItsOwnLag`, and `TestKnownBugAFollowersLongAbsenceLeavesAGap`.

**Cost.** A place that is given up raises its alert for up to two days.
