# N114: a late snatch ends a token that was bought after it

**Found by.** The tester of clients and connectors.

**How it showed.** A lock delayed a page by 8 s. A Gazelle token that a member had bought 4 s after its snatch was ended by that snatch.

**Cause.** The statement did not compare the token's time with the snatch's, as the one for spent tokens does.

**Fix.** It does now.

**Test.** `TestALateSnatchSparesATokenThatWasBoughtSince`.

**Cost.** None is known.
