# A lost reply to a repeated counter counts it twice (open)

**Found by** the tester of the default interval, with stock libtorrent, one URL and one lost reply.

**How it shows.** A run ends at 2 MiB. The next reports 2 MiB, misses that reply, and reports 5. That counts 9 MiB of 7. 79328b7 is exact, so it is a regression.

**Cause.** The line counts the repeat, and the counter takes it for a replay. Its marks equal the announce's, so the chain supposed that it would not find those bytes later.
But it opens the run at the next announce and finds them all, and after a missed reply its word counts.

**Test.** `TestKnownBugALostReplyToARepeatedCounterCountsItTwice` in `internal/core/torrent`.
