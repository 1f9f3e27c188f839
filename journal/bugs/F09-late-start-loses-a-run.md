# F9: a run is lost when `started` follows `stopped` with bytes

**Found by** the tester of the bug reports.

**How it showed.** libtorrent, resumed while its `stopped` was under way or its `started` was refused, sent `started` with the new run's bytes. 3.8 of 6.0 MiB counted.

**Cause.** A start had to have no bytes. Any other `started` was read as a resume with the totals.

**Fix.** From level 3 a `started` whose counters differ from the `stopped` before it opens a run, and so does one that lacks less by the old run's download. With `seq` too.

The first form applied to every client, and 9 of 4,000 disturbed histories of a client that keeps its totals went too high: a lost resume imitates a late start. So in its first run a higher `started` opens a run only if the peer id is of a client that is known to reset.

**Cost.** An unknown client still loses its first run this way. A lower `started` within the grace waits for the next announce.

**Tests.** `TestRunsOfStockClients` and `TestGeneratedHistoriesOfFurtherClients` in `internal/core/torrent`.

**With [the tracker id](../tracker-id.md)** Transmission 3's late start under a new peer id counts too, and so it does without an id once the run before has stopped. An unknown client's first one does not: if it keeps its totals and its resume was late, it sends the same ids and counters.
