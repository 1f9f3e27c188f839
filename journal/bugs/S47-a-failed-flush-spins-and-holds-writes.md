# A failed flush spins, and holds up writes for ever

**Found by** reading, after [a restore on a full disk](N773-a-restore-spins-on-a-full-disk.md).

**How it showed.** In tests. A full disk was tried 573 times in 0.2 s. A machine that waited behind 64 MiB for a slow disk still waited a minute after that had filled.

**Cause.** Pebble repeats a failed flush at once and for ever, and a write that waits for room never hears of the failure.

**Fix.** A failed archive waits 20 ms before each new file. If a write is stalled when a flush begins again, the flush is parked there and the database given up, as after a fatal error. The write then returns the failure, and the node goes on as for any full disk.

**Cost.** Such a database is never closed, so its 64 MiB stay until the process ends. Each spill starts a goroutine.

**Tests.** `TestAFailedFlushIsNotRepeatedAtOnce` and `TestAWriteThatWaitsForASlowDiskEndsWhenThatFills` in `internal/cluster/archive`.
