# N513: a recent call granted a spent token again

**Found by** the tester of clients and connectors, by reading.

**How it showed.** On real processes, a token that the site had not committed yet was spent while a pass of the bridge ran. The tracker then had it again, for a second free download.

**Cause.** The pass planned to remove the token, and the note of `add_token` turned that removal into a grant.

**Fix.** Such a note only cancels the removal. The tracker had the token when it was listed, so no grant is needed.

**Test.** `TestARecentCallDoesNotGrantASpentTokenAgain`.

**Cost.** If the site removes and adds a token during a pass and the second call fails, the next pass grants it, and not this one.
