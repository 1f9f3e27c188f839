# N690: a spent token was granted again before the feed had its snatch

**Superseded.** A grant now says [when its token was bought](../dated-purchases.md).

**Found by** the developer who followed a tester's lead. That lead, that a `delayed` page counts as the feed's end, was wrong: the API sets `more` with `delayed`, in the last release too.

**How it showed.** On real processes, a proxy kept a snatch out of the feed for 4 s, as the API's promise allows. The bridge granted the spent token again, for a second free download. The proxy stood for a slow delivery between two shards, which was not itself staged.

**Cause.** The bridge trusted a feed that it read 2 s after it had missed the token. A feed that is not `delayed` promises only the announces that are over 5 s old.

**Fix.** It waits for those 5 s.

**Test.** `TestASpentTokenIsNotGrantedAgainWhileTheFeedMayLackItsSnatch`.

**Cost.** A pass that has a Gazelle token to grant takes 3 s longer, and so does a move after a restore that has one. A token that the site's call grants does not wait.
