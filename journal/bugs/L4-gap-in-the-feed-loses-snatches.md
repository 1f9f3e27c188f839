# A bridge that is away for over a week loses snatches

**Found by** the second tester of clients and connectors.

**How it showed.** After nine days the ledger had 20 snatches, and each of the three sites none.

**Cause.** A gap was only logged. A pair caught up with its next transfer, which one that had ended never got, and a pair that began in the gap was taken to have been written.

**Fix.** The members that the feed names from a gap to its end are listed in the site's database. Their totals by torrent are then read, and pass through the same highest totals as any transfer. Meanwhile a pair that the site has never had counts from zero.

**Cost.** One request for each such member. Those snatches are dated a week back, and on NexusPHP open a hit-and-run only by the download that the site already had. A site that moved into a cluster whose feed of transfers was already on can get those earlier figures by torrent again. Members' totals are not touched.

**Tests.** `TestWhatAGapInTheFeedHeldIsReadFromTheTotalsByTorrent`.
