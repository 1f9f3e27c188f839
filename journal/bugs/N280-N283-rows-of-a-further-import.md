# N280 to N283: the rows of a further import

**Found by.** The tester of the fix for [clients that went back](a-client-that-went-back-counts-twice.md), which brought N280.

**How they showed.** The same file, imported again, took its row off a client's next run: 235 MiB counted of 330 (N280). After a second move, a copy used the row up so that paid bytes counted again (N281), a client at a new address or in a new run lost the row's amount (N282), and a download that had finished at the old tracker made another snatch (N283).

**Cause.** Every further row was taken as undated, and only deducted from the next announce.

**Fix.** An account keeps a fingerprint of its last row, and the same row changes nothing. A different row is known to be newer if the site has begun to load since the client was heard, and then replaces the account, as in a first move. Only the remaining rows are deducted.

**Test.** `TestARepeatedImportTakesNothingFromALaterRun` and `TestASecondMoveCountsFromItsOwnRows`.

**Cost.** About 8 bytes for each imported peer. A Transmission that has changed its peer id or left its swarm still has its row deducted, with the faults of N282 and N283.

N281 for such a Transmission was mended with [N645](N643-N645-rows-and-skipped-peer-ids.md).
