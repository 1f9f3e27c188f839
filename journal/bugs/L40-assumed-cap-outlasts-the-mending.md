# L40: Free copies stay at the cap after their history is mended

**Found by** the tester of credit, by reading. It was reproduced in the ledger's tests, and not on real processes.

**How it showed.** A pair's row could not be read, and was taken to be at the cap. A window after the mending, that pair's next free copy was still held.

**Cause.** The assumed row sat in the cache like a real one, and each load renewed it before the sweep. On a shard with no other pair's load in between, it never left.

**Fix.** Under `AssumedCopiesAreReadAgain` a load replaces a cached row that its read shows to have been assumed.

**Cost.** None. What was held meanwhile stays held until staff release it.

**Test.** `TestFreeCopiesAreNotTakenToBeFullOnceTheyCanBeRead`.
