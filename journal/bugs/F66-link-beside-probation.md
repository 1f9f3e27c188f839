# With a node on probation, a failed link was never routed around

**Found by** the tester of the core.

**How it showed.** Of five nodes, one was well again and on probation. Two others lost their link, and refused each other's shards until the probation ended.

**Cause.** Another voter's prompt links left distrusted nodes out, and the leader's own count did not, so the gain was zero. A failed link to the node on probation itself was no gain either.

**Fix.** Both sides count links to nodes that are not sick now. A choked node stays sick until its link is steady, so leaders still do not follow it.

**Cost.** None.

**Test.** `TestLeadersMoveAroundABrokenLinkBesideANodeOnProbation` in `internal/faultsim`.
