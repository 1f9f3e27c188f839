# Held bytes expired while the directory was down

**Found by** the second tester of the changes to credit.

**How it showed.** Two of seven nodes took down only the directory. The leecher's report was refused, and its honest seeder forfeited a GiB.

**Cause.** Housekeeping asked only the torrent shards whether announces could be taken.

**Fix.** From level 3 its time counts only if the directory has a majority too, and the site is not moving in, since some leechers are then told to try again.

**Cost.** One barrier a round while expiry is on. A site that never ends its move has no expiry.

**Test.** `TestHeldBytesDoNotExpireWhileTheDirectoryRefusesAnnounces` in `internal/core/pipeline`.
