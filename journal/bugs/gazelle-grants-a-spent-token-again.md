# Gazelle's bridge granted a spent token again

**Found by** the second tester of the clients and connectors.

**How it showed.** After a token's download under a peer id that had snatched before, a third copy was free.

**Cause.** Such a download ends the token without a snatch. The bridge ended the site's row only at a snatch, so the reconciler sent the token again.

**Fix.** The usage that spends a token says so, and the feed has `token_spent`. The bridge ends the row, unless it was bought later. The format gains two bytes in such a usage.

**Test.** `TestATokenThatASecondDownloadSpendsEndsOnTheSite`.
