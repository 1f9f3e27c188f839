# R59: `doubted` went below zero (fixed in part)

**Found by** reading the changelog.

**How it showed.** Bytes were held, `transfer_feed` was turned on, and a pardon took two torrents' `doubted` to -1,000 and -5,000.

**Cause.** The totals began at zero, and later lost bytes that they never had.

**Fix.** From feature level 5 they begin with the bytes that are held. No transfer is published for those.

**Test.** `TestTotalsByTorrentBeginWithTheBytesThatAreHeld`.

**Late backing.** A finding names the torrent that it backs. From feature level 5 that torrent gets the credit for bytes that were held without one, unless the member has an advance, whose repayment pays other bytes. The test is `TestLateBackingNamesTheTorrentOfBytesThatLevel3HeldWithoutOne`. It costs one more transfer, and the worth is still the average of those bytes.

**Cost.** Turning the feed on reads every account of a shard in one command. A site should store `doubted`, and not add its change to a figure from before `since`.

**Open.** Totals that began at level 4 stay as they are. Levels 1 to 3 did not always keep a hold's torrent, so a pardon or the allowance pays such bytes without one (`TestKnownBugBytesThatLevel3HeldAreReleasedWithoutATorrent`). Keeping the totals while the feed is off was weighed and not built, since off could then never stop their growth. A bridge still waits for approval after a backup without them.

A remedy is left, and was not built: a background job could read each such member's history, work out the holds that level 3 would have kept with the feed, and name the later transfers by them.
