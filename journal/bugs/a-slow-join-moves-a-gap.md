# A slow join moves the gap of a witness whose clock is ahead (partly open)

**Found by** the checker of promises, whose load once got a `guilty` from it. It needs an unassigned witness other than the shipped one, which takes its time from the cluster.

**How it showed.** A witness's clock was 6 s ahead, its reports took as long, and its join took 3 s. A lost report was placed 3 s too late, and the claim that ended in between was `plausible`.

**Cause.** A clock's lead is bounded by the first report's start less the time of the join. That is too little by the join's delay.

**Fix.** From feature level 3, once an unassigned witness's clock has been seen to be over 2 s ahead, its gaps begin a grace earlier, but not before its join. A grace is the longest that a request may take to arrive.

We ran 4,000 histories of [the model](../gaps.md), with joins of up to a grace for clocks that are ahead, and with half of the witnesses sending every report 8 s late. About 7,140 claims were owed a report, and 68,040 were not.

| gaps begin a grace earlier | owed, and sealed as complete | not owed, and marked |
| --- | --- | --- |
| Never | 14 | 3,919 |
| For a clock that is seen to be ahead | 1 | 3,971 |
| For every unassigned witness | 0 | 4,089 |

We took the second. The third breaks the other half of the promise for every witness that does all things right: a window through whose end it has reported would wait for its deadline, and be marked, if it died in the next 5 minutes.
An earlier attempt moved every gap by 4 s, with the same fault and too small a bound.

**No fix is possible for the rest,** in which the lead is at most 2 s more than the join's delay. One witness is 3 s ahead, its join takes 3 s and its reports 6 s. Another has a right clock, a prompt join and reports that take 3 s.
They send the same events at the same times. The first one's gap touches a claim for which the second has reported in full. A witness avoids this by stamping with the `now_ms` of its polls, or by beginning once its join is acknowledged.

**Cost.** A witness whose clock is over 2 s ahead, or which begins that long after its join, marks a grace more before each gap.

**Tests.** `TestASlowJoinMovesNoGapOfAClockThatIsSeenToBeAhead` in `internal/core/torrent` has the history that was found. `TestKnownBugASlowJoinMovesTheGapOfAClockThatIsAhead` has the rest, and is expected to fail.
