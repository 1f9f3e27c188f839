# F92: dead torrents show a seeder for good

**Found by.** The tester of the bridges.

**How it showed.** After a restore or a long absence the site kept a seeder that the tracker did not have.

**Cause.** The bridge ignored the peer changes' `gap`.

**Fix.** After a gap it reads every live peer again, lists them in a table, and then ends the site's other peers and zeroes its other counts. Acting on `live_since` alone would leave such peers for three intervals and never mend the counts. Ending all peers first would blink the whole site and lose seed time. A gap costs one scan of all peers.

**Test.** `TestPeersThatARestoreLacksEndOnTheSite`.
