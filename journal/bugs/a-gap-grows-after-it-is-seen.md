# One gap marks a swarm's verdicts for days

**Found by** the checker of the record, and by reading. df7acc7 caused most of it, and release 79328b7 has the slivers.

**How it showed.** After one report from a clock that was 20 hours behind, 43 of 45 verdicts lacked a report. So did 45 of 45 when a final session filled a sliver of its gap in each window.
One lost report could thus put a sound session in arrears. Three other clocks still moved a gap off its claim: one that was set right during the next report, one 8 s ahead whose first report was overtaken, and one 1.8 s ahead.

**Cause.** Each gap's end was worked out anew from the session's worst delay and the time at which it was last heard, and both could grow for ever. A clock's lead was noted only from a first report that came first, and only above 2 s.

**Fix.** From feature level 3 a gap's end is fixed in the shard's time when the gap first shows, from the delays of the reports on both sides, and is never after the arrival of the one that follows.
Every lead counts, from the assignment or the join to the earliest report.

**Cost.** Two numbers for each gap. A lost first report marks the time until the next one arrived.

**Tests.** `TestOneOldGapShieldsNobodyForLong`, `TestAGapIsWidenedByTheClockErrorBesideIt` and `TestNoClaimIsSealedAsCompleteWhileAReportOnItIsMissing` in `internal/core/torrent`.
