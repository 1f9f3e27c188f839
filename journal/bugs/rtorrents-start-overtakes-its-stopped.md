# rTorrent's start overtakes its `stopped`, and a run is lost (open)

**Found by** the tester of the default interval, with stock rTorrent whose `stopped` took 1.5 s to arrive. The other three clients were exact.

**How it shows.** Of 1,130,496 acknowledged bytes, 786,432 count. 79328b7 is exact in a first run, so that part is a regression. It loses later runs too.

**Cause.** Both requests echo one id. So the next run's line begins below the `stopped`, and adds nothing until it passes it.

**What was tried.** Nothing for this case. [Trusting the counter after a start with zeros](../tracker-id.md#what-failed) mends it and failed for Transmission's tiers. That rule for rTorrent alone is the fix to try.

**Test.** `TestKnownBugRTorrentsStartThatOvertakesItsStoppedLosesARun` in `internal/core/torrent`.
