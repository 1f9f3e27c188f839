# UNIT3D's seed time is wrong after the bridge was away

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** The site had 10, 0 and 71 s where the ledger had 70, 60 and 11.

**Cause.** It was worked out from the peer rows that the bridge saw, which merge announces.

**Fix.** The ledger's figure replaces the estimate at each transfer. The ledger alone would lag by a day for a peer that stays. It costs a table with a row for each member and torrent, and two writes to it for each announce.

**Test.** `TestSeedTimeWhileNoBridgeRanIsWritten`.
