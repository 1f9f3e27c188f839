# A wrong clock can still move a gap off the claim

**Found by** the tester of the last fixes. Release 79328b7 has it too.

**How it showed.** A claim was `plausible` with a report lost, if the witness's clock was 3 s behind and later set right, or if it was 1.8 s ahead and the last report took 2 s to arrive.

**Cause.** A gap was widened by the clock error that the session's last report allowed, which says nothing of the error at the gap.

**Fix.** From feature level 3, when a report leaves a gap, its own arrival and that of the report before bound the error, and the session keeps the largest bounds. Gaps only grow, so nobody new is convicted.

**Cost.** If the report after a gap is slow, the session's gaps widen by its delay, and more verdicts read `insufficient_evidence`. Such a session stores up to two more numbers.

**Test.** `TestAGapIsWidenedByTheClockErrorBesideIt` in `internal/core/torrent`.
