# F95: a torrent that is uploaded again gets the deleted one's credit (open)

**Found by.** The tester of the bridges.

**How it showed.** Upload that awaited its verdict was written to the history of the new id. Members' totals are right.

**Cause.** The feed looks the site's id up when it is read.

**Fix.** None yet. Looking the id up by the verdict's window needs that window in the transfer and past ids in the directory, and is still wrong for the window of the change itself. The exact way is to carry the id with the claim, as its multipliers are.

**Test.** `TestKnownBugATorrentThatIsUploadedAgainGetsTheDeletedOnesCredit`, which is expected to fail.
