# L34. A backup from before the move counts bytes twice

**Found by** the tester of the bridges' fixes, in a real run. 0.7.0 has it too.

**How it showed.** A site moved into its trial's cluster, and a backup from the trial was restored. Running clients reported their bytes again, and the figures by torrent doubled.

**Cause.** The bridge matched a recount only by the totals by torrent. With the feed of transfers off in the backup, those begin anew after all that the site has, which looks like turning the feed off and on. A restore with gaps looks the same. With the feed on, they continue, but the bridge has no row for a torrent that was busy only between the backup and the move, and whose bytes the old tracker has paid. L10's fix trusts the same totals, so it could pay such bytes into the member's total too.

**Fix.** `lanternhold_awards` also has each member's highest totals, and a floor up to which the site has bytes that no total by torrent accounts for. The move sets the floor. A transfer that starts below it, or below the highest after the totals by torrent have begun anew, raises the floor to the highest, and only what lies above is written. Its snatch is written only if the site's tables lack it. If the totals began anew, the bridge first asks for the approval that the manual describes.

**Not chosen.** Matching each torrent's own figures across the new zero loses what clients report between the restore and the bridge's turning the feed on, since that makes no transfers.

**What is left.** A member's sum is exact, but bytes can land on another of its torrents, which is what the approval accepts. With the trial's feed on, none is asked for. A member gets its row with its first transfer under this bridge, so a site that an earlier one moved in has no floor.

**Tests.** `TestABackupFromBeforeTheMoveDoublesNoFigureByTorrent` on real processes, and `TestARestoreToBeforeTheMoveGivesTheSiteOnlyWhatIsAboveTheHighestTotals` over 1,000 random histories.
