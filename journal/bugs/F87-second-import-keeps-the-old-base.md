# F87: importing peers again pays upload twice

**Found by.** The tester of the bridges.

**How it showed.** After a move that was put off, 4,000,001,000 bytes were claimed where 1,000 were new.

**Cause.** The import passed over every peer with a record, also one that had only been imported.

**Fix.** From level 3 a later import replaces the base of a peer that has not announced here, also if its record has gone to the cold log. The same look found that a row for a client's earlier id displaced the live peer at that endpoint, so such a row is passed over.

**Cost.** One byte in the cold log.

**Test.** `TestASecondImportMovesTheBaseOfAPeerThatHasNotAnnounced`, `TestASecondImportMovesTheBaseOfAPeerInTheColdLog` and `TestAnImportLeavesAPeerThatHasAnnouncedAtTheSameEndpointListed`.
