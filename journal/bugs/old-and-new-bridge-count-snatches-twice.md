# An old and a new bridge together count snatches twice

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** 10 of 40 torrents with one snatch showed two.

**Cause.** The old one copied the tracker's count with the peers, and the new one added to it with the feed.

**Fix.** The upgrade moves the cursors to a new table and spoils the old ones, so an old bridge writes no more pages. It still answers calls and reconciles, without the new one's notes, so the manual has both stopped first.

**Test.** `TestTheBridgesFirstTablesAreBroughtUpToDate`.
