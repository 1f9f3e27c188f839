# J45. A move lets the site hide seeded torrents

**Found by** the tester who compared the product with outside sources, and the tester who followed public reports of other trackers' faults.

**How it showed.** NexusPHP's clean-up ran just after a move and hid every seeded torrent. Routine announces brought none back.

**Cause.** The move committed zero counts for all torrents, and later pages wrote the true ones.

**Fix.** The counts stand until the first scan of the peers replaces them, and that zeroes only those that it has not met. This holds for all three sites. On NexusPHP a torrent also becomes visible whenever its seeders rise from zero, as after a restore.

**Cost.** The first scan lists each counted torrent once.

**Tests.** `TestLeavingAtAnyStageOfAMoveKeepsTheOldTrackersPeersAndCounts` counts by a trigger every fall to zero. `TestTheClusterOpensOnlyOnceTheMoveIsNoted` held the move at the deleted statement, and now holds it at the same commit by a trigger.
