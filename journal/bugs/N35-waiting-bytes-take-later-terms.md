# N35: waiting bytes take later terms

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** After a lost `started`, 1 GiB that was reported under a freeleech was charged.

**Cause.** No terms are kept for bytes that wait behind a missing `seq`, or that only the next `stopped` proves.

**Fix.** Bytes behind a missing `seq` are pending, like those that wait for a ticket. A deaf client's have no position in the count yet, so the account keeps their amount and terms. When a later request proves more than it has itself added to the client's counter, the rest takes those terms.

Giving such bytes a position at once was rejected. If the request was in fact late, the client's next new bytes would take its terms.

**Cost.** Up to three reports stay in an account for a horizon. A fourth change of multipliers during one wait drops the oldest.

**Test.** `TestBytesBehindAMissingSeqKeepTheirTerms` and `TestBytesThatALaterRequestProvesKeepTheTermsOfTheirReport`.
