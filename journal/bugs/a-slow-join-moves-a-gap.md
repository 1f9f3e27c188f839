# A slow join moves the gap of a witness whose clock is ahead (open)

**Found by** the checker of promises, whose load once got a `guilty` from it. It needs an unassigned witness other than the shipped one, which takes its time from the cluster.

**How it showed.** A witness's clock was 6 s ahead, its reports took as long, and its join took 3 s. A lost report was placed 3 s too late, and the claim that ended in between was `plausible`.

**Cause.** A clock's lead is bounded by the first report's start less the time of the join. That is too little by the join's delay.

**No fix is possible.** A witness with a right clock whose join is prompt, and whose work begins 3 s after it, sends the same events at the same times. Its gap lies after that claim, which must not be marked.

We tried to begin each gap of an unassigned witness 4 s earlier, the longest that a node tries one request. That mends this history. But it marks every claim that ends within 4 s before any such gap, though all its reports came,
and a join that is sent again can be later still. So we dropped it.

**Test.** `TestKnownBugASlowJoinMovesTheGapOfAClockThatIsAhead` in `internal/core/torrent` is expected to fail.
