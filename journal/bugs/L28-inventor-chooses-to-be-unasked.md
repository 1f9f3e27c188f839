# L28: An inventor can choose to be unasked

**Found by** the tester of [the record of proofs](../proof-records.md), which caused it.

**How it showed.** With healthy witnesses, 4 of 4 invented GiB were paid in two ways. A second peer repeated its `stopped`, while a new launch replaced the downloader and left. Or the member reported the rest while a witness waited for an early piece, sent that, and fell silent.

**Cause.** The record took both for a chance to ask. It noted a stop only from the peer that had made the claim, and a request that got its piece was neither a failure nor an obstacle, though no other can be made while it is open.

**Fix.** Any `stopped` of the member's rules out a chance, and so does a request that got its piece and still awaits its member's announce at the seal.

**Cost.** None measured.

**Left open.** A member that announces again after its piece, and leaves an interval after its report, is still unasked if no second request fits in between (`TestKnownBugAnInventorThatAnswersAnEarlyRequestIsUnasked`). Excluding the whole time of such a request mends that, in [a patch](../patches/exclude-partial-requests.patch). It changed the draws of `ring-known-split`, whose one seed then passed its limit, with no time left to see whether that is chance.

`port=0` was paid in one run of two. A machine that meets nobody else during the request says `cut_off`, which is the likely cause, and was not traced.

**Tests.** `TestAnotherMembersPieceDoesNotSpeakForOneThatWasNotMet` has both histories, but only the second was seen to fail without the fix. The tester's script shows both.
