# K19: a move into a used cluster pays earlier upload again

**Found by.** Known from the design of the feed.

**How it showed.** The bridge took what was already awarded for paid, but upload that was pending or held at the move was paid again after its verdict.

**Cause.** Nothing tells those bytes from later ones.

**Fix.** The bridge refuses such a cluster, and says why. A site's own consumer must still begin with a new cluster, since the tracker cannot know what it has paid.

**Test.** `TestAMoveIsRefusedWhileEarlierUploadIsUnsettled`.
