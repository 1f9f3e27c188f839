# A bridge that is away for over a week loses snatches

**Found by** the second tester of clients and connectors.

**How it showed.** After nine days the ledger had 20 snatches, and each of the three sites none.

**Cause.** A gap was only logged. A pair caught up with its next transfer, which one that had ended never got, and a pair that began in the gap was taken to have been written.

**Fix.** The members that the feed names from a gap to its end are listed in the site's database. Their totals by torrent are then read, and pass through the same highest totals as any transfer. Meanwhile a pair that the site has never had counts from zero.

**Cost.** One request for each such member. Those snatches are dated a week back, and on NexusPHP open a hit-and-run only by the download that the site already had. Members' totals are not touched.

**Tests.** `TestWhatAGapInTheFeedHeldIsReadFromTheTotalsByTorrent`.

**What it left.** A site that had moved into a trial's cluster with the feed of transfers on got the trial's figures by torrent after a gap: 3,007 bytes for 7. A move into a used cluster now turns that feed off and on, so its totals begin at the move (`TestAGapInTheFeedBringsNothingOfATrial`). That does not help a site that an earlier release has moved in.
