# A lost reply to a repeated counter counts it twice

**Found by** the tester of the default interval, with stock libtorrent, one URL and one lost reply.

**How it showed.** A run ends at 2 MiB. The next reports 2 MiB, misses that reply, and reports 5. That counted 9 MiB of 7. 79328b7 is exact, so it was a regression.

**Cause.** The line counts the repeat, and the counter takes it for a replay. Its marks equal the announce's, so the chain supposed that it would not find those bytes later.
But it opens the run at the next announce and finds them all, and after a missed reply its word counts.

**Fix.** The chain no longer supposes that of a counter which has heard a `stopped` and a start, and has not yet opened the run (`goesOnFrom`).

**Test.** `TestALostReplyToARepeatedCounterCountsItOnce` in `internal/core/torrent`.

**Checks,** with [the fix for rTorrent](rtorrents-start-overtakes-its-stopped.md). Of the tester's 8,000 disturbed histories, 436 went from low to exact, 8 of 9 from high to exact, and none became high.
Two with a 6 s interval went from exact to low. In the scripted fuzz none became high. Across the two fixes, two histories of two machines went from exact to low and two the other way.
None of those was repeated, so timing may explain them.
