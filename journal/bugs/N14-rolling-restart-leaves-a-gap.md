# N14: a rolling restart during a follower's short absence leaves a gap

**Found by.** The tester of backups.

**How it showed.** The follower was away for 5 s while the nodes were restarted in turn. It took a new base, and that time could not be restored.

**Cause.** The entries for a follower are only in memory, and a restart refills them only from the last snapshot.

**Fix.** From level 5 a node that starts asks the others for their earlier entries, if they know of a follower. Writing them to disk at a stop was rejected, since it would help after no crash or lost disk.

**Test.** `TestAReaderOfTheLogsGoesOnAfterARollingRestartInItsAbsence`.

**Cost.** Up to 128 MiB on the links at each restart of a followed cluster. Restarting all nodes at once still leaves the gap, and so can the upgrade to level 5.
