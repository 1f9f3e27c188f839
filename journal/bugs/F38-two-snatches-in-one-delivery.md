# F38: two snatches in one delivery are recorded as one

**Found by.** The tester of the core.

**How it showed.** The member's total said 2, its list had only number 2, and the feed had one.

**Cause.** The outbox adds up usage, and the ledger wrote one record for the sum.

**Fix.** From level 3 the ledger writes a record and a row of the feed for each snatch. Keeping snatches apart in the outbox would have missed the sums that are queued at the switch.

**Cost.** None. One delivery gets at most 65,536 records for a member and torrent.

**Test.** `TestEachSnatchOfOneDeliveryIsRecorded`.
