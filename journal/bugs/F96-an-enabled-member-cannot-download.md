# F96: a member who is enabled again cannot download

**Found by.** The tester of the bridges.

**How it showed.** For two to three minutes after Gazelle approved the request, downloads were refused.

**Cause.** `add_user` took `can_leech` from the row before the site's commit, and its note kept passes away from the whole member.

**Fix.** For a row that is still disabled the call grants the right, as Ocelot does, and does not vouch for it. So the next pass sets whatever was committed. See [calls and passes](../calls-and-passes.md).

**Test.** `TestACallHoldsOnlyWhatItSaidAndOnlyUntilItsRowChanges`.
