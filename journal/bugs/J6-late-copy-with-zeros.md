# J6: A late copy with zeros changes a client's listing

**Found by** the tester who checked clients' records against the promises.

**How it showed.** A copy of an early announce without bytes listed a stopped peer again, and made a seeder a leecher, although its tracker id was old.

**Cause.** Some unmeasured clients send zeros between events, so the counter leaves such a request out. That path also skipped the test of whether a later tracker id has come back.

**Fix.** It makes that test too, under `ZerosCanBeLate`.

Marking every repeated zero as a copy was weighed and dropped. Such a client gets no new tracker id for its zeros, so each of its announces would be a copy, and it could never be listed again after an expiry.

**Cost.** None.

**Test.** `TestALateCopyWithoutBytesChangesNoListing`.
