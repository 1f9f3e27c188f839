# J7: Deleting a torrent pays its invented free downloads

**Found by** the tester of credit.

**How it showed.** Staff deleted three free torrents, and 48 of 48 invented GiB were paid, also those that were held already.

**Cause.** The planner finds no file for a deleted torrent, and told the shard that it could have no audit. The scorer then ended all waiting.

**Fix.** Under `ProofRecords` only the directory says that a torrent is unauditable. The planner's word now means that nobody can be sent, so bytes that come then are `ProofBeyondReach` in [the record of proofs](../proof-records.md): no miss, and no backing. Earlier proofs and failed requests stand.

**Cost.** An honest download that is unproved at a deletion no longer pays its uploaders, unless its member had been there for an interval unasked.

**Tests.** `TestADownloaderCannotChooseToBeLeftUnasked`, and `TestNothingButAPieceErasesAFailedRequest`, which draws deletions. The scenario is `deletions+ring-known`.
