# Over TLS, a half-closed read got 503

**Found by** the tester of the API's changes.

**How it showed.** About 22 of 30 reads whose client shut its sending side were refused.

**Cause.** The fix for F78 took any close under TLS for a client that had left.

**Fix.** A read stops only if its connection closes over 250 ms after it began.

**Cost.** A read whose client left before that is made in vain, within the bound on memory.

**Test.** `TestAReadStopsWhenItsClientLeavesAndNotWhenItHalfCloses` in `internal/api`.
