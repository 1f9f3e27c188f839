# N22: libtorrent's run counts twice after a graceful pause

**Found by.** The tester of real clients.

**How it showed.** 13.4 MB were counted for 7.0. The reply to a `stopped` was lost, and the backup URL got another with higher counters.

**Cause.** The counter assumed that nothing moves in a pause, so two different `stopped`s were two runs.

**Fix.** From level 5, a `stopped` that follows one at another URL within a patience, and has no less, proves no further run.

**What failed.** Without the limits on time and size, rTorrent at a backup URL and clients with new passkeys lost whole runs in two tests.

**Test.** `TestAGracefulPauseCountsARunOnce`.

**Cost.** A further run that ends at another URL within a patience of the last, and whose start was not heard, is lost.
