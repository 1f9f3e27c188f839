# The bridge's upgrade counts its last snatches twice

**Found by** a developer, who ran a tester's script of an upgrade from 79328b7 under load.

**How it showed.** Of 12 torrents with 482 snatches, 4 had a `times_completed` that was too high, by one or two in the three that were printed. Members' figures were right.

**Cause.** The earlier bridge took a torrent's count from the peer changes, and this one adds the feed's snatches. The feed is about a second behind, so a snatch that the earlier bridge saw only in the count is added again.
By reading, Gazelle's `Snatched` has the same fault.

**Fix.** Passing over the snatches before the upgrade would lose those of the time without a bridge. So until ten minutes after it, a snatch raises the count no higher than the tracker's.
The ledger's totals by torrent do not help, since the earlier bridge's count came from another stream.

**Test.** `TestTheBridgesUpgradeCountsItsLastSnatchesOnce` in `internal/endtoend`, with the tag `debian`.
