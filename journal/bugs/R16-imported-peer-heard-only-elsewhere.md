# R16 and R32: an imported peer is heard only from another address

**Found by.** The developers, who had documented both as limits.

**How it showed.** A second machine under an imported peer id, or a replay of an earlier run, had 8,000 bytes counted that the old tracker had paid.

**Cause.** The row was the base of whichever address came first, once its own had been silent for two intervals.

**Fix.** The first request from another address is a base of its own, as it already was for a client that had been heard here.

R32 is the other side, and stays. A client that has changed its address and uploaded 8,000 bytes sends exactly the same requests, and has no tracker id yet that would tell. So the lower total counts. A row whose site hides the address fits any, so there a second machine or a replay can still count.

[N165](N165-moved-client-loses-its-first-rise.md) later gave measured clients their first rise back, and [hidden rows](a-client-that-went-back-counts-twice.md) were narrowed.

**Test.** `TestAnImportedPeerThatIsHeardOnlyElsewhereCountsFromItsFirstAnnounce`.

**Cost.** A client whose address is not its row's loses what it moved between its last announce to the old tracker and its first one here. It was counted exactly before.
