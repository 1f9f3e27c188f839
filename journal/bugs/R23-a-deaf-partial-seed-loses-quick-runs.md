# R23: a deaf partial seed loses quick runs

**Found by.** Replays of Transmission's recordings, with `paused` for every event but `stopped`.

**How it showed.** At real pace over half of the 48 recordings are low, against 7 at level 3.

**Cause.** A `paused` that can hold the run before, within a patience of the start, may be the last request of a tier that was replaced. So it adds nothing, and nor does the `stopped` after it.

**Attempt.** It is open. Without that doubt 10 are low, but the replaced tier of `TestATierThatReplacesItsNamesakePartsNoRuns` counts twice. With 16 facts in a record, 25 are low.
A replaced tier has only one request under way, so redirecting two such requests would prove the lower. That is untried.

**Test.** `TestKnownBugADeafPartialSeedLosesQuickRuns`.
