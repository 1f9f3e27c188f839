# N120: a bridge ended the move before a freeleech was repeated

**Found by.** The tester of the operator's tools.

**How it showed.** A sitewide freeleech began after the backup and never ended. The bridge ended the move 0.7 s after the restored cluster served, and 8 MiB of a free download were charged.

**Cause.** The end of the move charges such downloads by that moment's multipliers. The bridge sent everything in the site's tables first, but the sitewide multipliers are not there.

**Fix.** The bridge stores them with each page of the feed, and sends them before its first pass. A restored cluster says which multipliers are still the backup's, so a bridge that comes back late does not replace what staff have set since.

Leaving the end of the move to the operator was rejected: deleted torrents and old passkeys would get no final refusal until someone noticed.

**Test.** `TestABridgeRepeatsASitewideFreeleechThatARestoreLacks`.

**Cost.** Two small updates with each page of the feed. Whoever restores to undo a wrong sitewide multiplier must also set it back.
