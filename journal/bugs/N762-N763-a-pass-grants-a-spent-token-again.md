# N762, N763 and N852: a pass granted a spent token again

**Superseded.** A grant now says [when its token was bought](../dated-purchases.md).

**Found by** the tester of clients and connectors, who attacked the fix of [N690](N690-a-spent-token-is-granted-before-the-feed-has-it.md).

**How it showed.** On real processes, one Gazelle token paid for two downloads. In N762 the database refused the snatch's row for a while. In N763 there was no fault: the site's call came during a pass, and the token was spent while that pass waited for the feed, which hit 5 or 6 of 60 members.

**Cause.** The bridge took a token for unspent if its row stood once the feed was read. A refused transfer leaves the row standing. The wait covers only what was spent before the tracker's tokens were listed.

**Fix.** A pass grants no token whose snatch waits in `lanternhold_refused`. It leaves to the next pass a token whose call was noted after the pass began, or up to 5 s before.

**That fix caused N852,** which its tester found. A restore's move also left out a token that had been spent after the backup, so a download that had been confirmed as free was charged. The move now grants such a token (`TestATokenWhoseSnatchIsRefusedCoversTheDownloadThatARestoreLost`).

**What is left.** A call that takes over 5 s to reach the tracker can still be repeated by a pass, and so can one during the pass that ends a restore's move. The token must then also be spent within seconds.

**Tests.** `TestASpentTokenIsNotGrantedAgainWhileTheDatabaseRefusesItsSnatch` and `TestAPassRepeatsNoGrantThatACallMayHaveMadeSinceItsListing`. The tester's script passes in both forms.

**Cost.** A token whose call has failed can wait one pass longer. A pass that has a token to grant reads the refused transfers twice.
