# N35: waiting bytes take later terms

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** After a lost `started`, 1 GiB that was reported under a freeleech was charged.

**Cause.** No terms are kept for bytes that wait behind a missing `seq`, or that only the next `stopped` proves.

**Fix.** None. It is open.

**Test.** `TestKnownBugBytesThatWaitToBeCountedTakeLaterTerms`.
