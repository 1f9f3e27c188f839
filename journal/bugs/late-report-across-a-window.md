# A late witness report that crossed a window's end never paid its bytes

**Found by** the tester of the core.

**How it showed.** The seeder was paid 0 of the 64 MiB that the witness had verified.

**Cause.** A late report went to a closed period by its end, and one on time by its start.

**Fix.** Both go by their start.

**Cost.** None.

**Test.** `TestALateReportGoesToTheWindowInWhichItBegins` in `internal/core/score/v2`.
