# A backup URL that was first heard in an idle run lost bytes

**Found by** [a campaign of generated histories](../campaign-failures.md). It was not shown with a real client.

**How it showed.** Up to a run was lost in about one history in 2,000 of failovers under one name. Level 2 counted the nine that were read.

**Cause.** The backup's zeros repeated the first URL's, so they passed for a copy or a second tier.

**Fix.** Such an announce gets an id and becomes the head. Where the idle run is shorter than a grace the bug is still open.

**Test.** `TestABackupURLThatIsFirstHeardInAnIdleRunIsFollowed` in `internal/core/torrent`.
