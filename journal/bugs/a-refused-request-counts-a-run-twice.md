# A refused request that was sent again counted its run twice

**Found by** the tester who checked a record of requests under faults. The release 79328b7 counts more still.

**How it showed.** An announce got 503 and its retry was acknowledged. The run's `started` was replayed, and over a grace later so was the refused request: 410 MiB of 300.

**Cause.** Both tries echo one id, which passes for a lost reply, so the counter was trusted. It had seen a start and then lower counters.

**Fix.** A run that the counter opens counts nothing if no `stopped` was heard and the announce lies between its own id and the mark.

**Cost.** A resume loses its first bytes if its `stopped` fails, the replies before and after that are lost, and its next announce falls into that span.

**Test.** `TestTrackerIDsTellHistoriesApart` in `internal/core/torrent`.
