# A restored cluster called a torrent unregistered that had been uploaded again

**Found by** the third tester of the operator's tools.

**How it showed.** The torrent was deleted before the backup and uploaded again after it. While the cluster was moving in, its seeder got a final "unregistered torrent", on which members' tools delete it.

**Cause.** Moving in covered only torrents without a row.

**Fix.** It covers deleted ones too. Other refusals stay final, since a ban must hold and clients come back after them.
At first that left a deleted torrent's last reports uncounted, which the tester of the change showed. They are counted before the answer.

**Test.** `TestARestoredClusterCallsNothingUnknownUntilTheSiteHasCaughtUp` in `internal/endtoend`, and `TestADeletedTorrentsReportsAreCountedWhileMovingIn` in `internal/core/directory`.
