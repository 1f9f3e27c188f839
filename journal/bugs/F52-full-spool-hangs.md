# F52: with a full disk a starting witness hangs

**Found by** the tester of witnesses and conviction.

**How it showed.** The process neither worked nor exited, logged 5,000 lines a second, and ignored SIGTERM.

**Cause.** Opening the spool waits for a flush, which Pebble retries for ever. Its failures were only logged.

**Fix.** A failed flush or compaction ends the process, as a failed write does.

**Cost.** None.

**Tests.** `TestOpeningOnAFullDiskEndsTheProcess` in `internal/witness/spool`.
