# J57. A quick restart of Redis is not noticed

**Found by** the tester of clients and connectors.

**How it showed.** Redis was back from a snapshot at once, and its three hashes kept 1 of 101 ids.

**Cause.** The bridge started anew only after an error, or without the first key.

**Fix.** Each write replaces a receipt in the same script, and returns the one before. If that, or the one that each round reads, is not the last that the bridge left, it copies everything again and makes a pass for lost events. A page number written after the ids would not do: a restart between the two leaves the number right and the ids lost.

**Cost.** One more key in the site's Redis.

**Tests.** `TestARedisThatIsBackFromASnapshotIsFilledAgain`.
