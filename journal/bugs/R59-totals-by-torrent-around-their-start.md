# R59: `doubted` went below zero (fixed in part)

**Found by** reading the changelog.

**How it showed.** Bytes were held, `transfer_feed` was turned on, and a pardon took two torrents' `doubted` to -1,000 and -5,000.

**Cause.** The totals began at zero, and later lost bytes that they never had.

**Fix.** From feature level 5 they begin with the bytes that are held. No transfer is published for those.

**Test.** `TestTotalsByTorrentBeginWithTheBytesThatAreHeld`.

**Late backing.** A finding names the torrent that it backs. From feature level 5 that torrent gets the credit for bytes that were held without one, unless the member has an advance, whose repayment pays other bytes. The test is `TestLateBackingNamesTheTorrentOfBytesThatLevel3HeldWithoutOne`. It costs one more transfer, and the worth is still the average of those bytes.

**Cost.** Turning the feed on reads every account of a shard in one command. A site should store `doubted`, and not add its change to a figure from before `since`.

**Open.** Totals that began at level 4 stay as they are. Levels 1 to 3 did not always keep a hold's torrent, so a pardon or the allowance pays such bytes without one, until feature level 6. Keeping the totals while the feed is off was weighed and not built, since off could then never stop their growth. A bridge still waits for approval after a backup without them.

**Feature level 6.** One pass of housekeeping reads the history of each member with such bytes. It takes the claims of those levels, less what was backed by name, and keeps the newest that add up to what is still withheld. They lie beside the holds and only name later transfers, since changing the holds would have needed a new kind of step for replay. The test is `TestBytesThatLevel3HeldArePaidUnderTheirTorrents`, which credits a torrent 1,000 of 1,000 bytes where it had none.
What is paid before the pass reaches a member still has no torrent (`TestKnownBugAPardonRightAfterTheSwitchPaysLevel3sBytesWithoutATorrent`, which is the old test unchanged). Refusing pardons until then was not built, since one unreadable history would stop the pass and so those pardons. A part of the pool is still worth its average, so a torrent's award is exact only when all of it is paid at once or has one multiplier.
