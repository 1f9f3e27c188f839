# K66: a witness whose clock is ahead owes a gap that no report can fill

**Found by** the black-box check, on separate machines.

**How it showed.** With a witness's clock over 2 s ahead, honest verdicts were `insufficient_evidence` although all its reports had come.

**Cause.** Such a session was made to owe the time until its first period began, since its real gaps lie earlier than its stamps say.

**Fix.** From feature level 3 a session records by how much its reports have been seen to be ahead, and each real gap begins that much earlier. A session without gaps owes nothing.
A witness that numbers on and stamps its first report after its join still looks like one that lost a report. It must number from 1 (K65).

**Cost.** One more number in such a session's state.

**Tests.** `TestAWitnessWhoseClockIsAheadOwesOnlyWhatItHasNotReported` in `internal/core/torrent`.
