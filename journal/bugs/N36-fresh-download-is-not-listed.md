# N36: fresh download is not listed

**Found by.** The tester of real clients.

**How it showed.** A download that was removed and added again was not listed, and a second one passed a limit of one slot.

**Cause.** A `started` that lacks more than the last `stopped` is taken for a late copy.

**Fix.** Under the rule `PresenceApart`, [the listing has an order of its own](../presence.md). A `started` that is new, or has a new peer id, is believed. One that repeats the first is redirected, and is believed once its client follows.

**Test.** `TestADownloadThatBeginsAgainIsListed` and `TestOnlyItsOwnClientListsAStoppedPeerAgain`.

**Cost.** A repeated `started` takes a redirect.
