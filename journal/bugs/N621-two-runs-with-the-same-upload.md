# N621: two runs with the same upload count as one

**Found by** the tester of the clients, with a real rTorrent and no fault.

**How it showed.** A leecher that uploaded nothing was stopped and started at once. 8.39 MB of download counted for 11.80. So it was when the reply to its `stopped` or its resume was lost.

**Cause.** Two `stopped`s with one upload passed for one run's, since blocks can still arrive in a pause.

**Fix.** They are of two runs if `left` has fallen between them by about all of the later one's download. A rise of under 1 MiB also takes a start or a reply between them, since a trickle can complete a run's first pieces.

**What failed.** Always requiring that sign missed a real rTorrent whose `started` overtook its `stopped`.

**Test.** `TestTwoRunsWithTheSameUploadBothCount` and `TestTwoRunsWithTheSameUploadCountInAnyOrder`. `TestBlocksThatArriveInAPauseAreNoSecondRun` guards the other side.

**Cost.** None. Two runs with just the same counters still count as one, as a copied `stopped` must.
