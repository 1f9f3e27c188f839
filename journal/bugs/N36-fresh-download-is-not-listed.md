# N36: fresh download is not listed

**Found by.** The tester of real clients.

**How it showed.** A download that was removed and added again was not listed, and a second one passed a limit of one slot.

**Cause.** A `started` that lacks more than the last `stopped` is taken for a late copy.

**Fix.** None. It is open.

**Test.** `TestKnownBugADownloadThatBeginsAgainIsNotListed`.
