# rTorrent's start overtakes its `stopped`, and a run is lost

**Found by** the tester of the default interval, with stock rTorrent whose `stopped` took 1.5 s to arrive. The other three clients were exact.

**How it showed.** Of 1,130,496 acknowledged bytes, 786,432 counted. 79328b7 is exact in a first run, so that part was a regression. It loses later runs too.

**Cause.** Both requests echo one id. So the next run's line began below the `stopped`, and added nothing until it passed it.

**Fix.** A client that has heard the reply to that start never echoes the older id again. So whatever echoes that reply was sent after the `stopped`, and counts on top of it.
The chain keeps a head for such a start (`count/overtaking.go`), for rTorrent's peer ids at level 3 and in the existing format. Nobody hears the reply to a copy, so copies add nothing.
Four real clients went from all low to all exact. A first version took the `stopped`'s totals from its own line, which the tester showed to lose bytes with two overtakes in a row.

**What is left.** A `stopped` that arrives only after the next run has reported bytes is still `AStoppedThatComesAfterTheNextRunLosesBytes`.

**Test.** `TestRTorrentsStartThatOvertakesItsStoppedLosesNothing` in `internal/core/torrent`.
