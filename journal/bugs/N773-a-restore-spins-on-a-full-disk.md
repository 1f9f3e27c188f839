# N773: a restore onto a full disk never ended

**Found by** a tester of the operator's tools, in five runs of five.

**How it showed.** A restore into more shards filled its disk. It printed nothing, kept a core busy, and outlived SIGTERM.

**Cause.** Each group's snapshot flushes the archive. After the first had failed, each later one still queued a memtable that could not be written. At the limit of waiting memtables, Pebble's `AsyncFlush` waits for room, and so never came to see the failure.

**Fix.** An archive that has failed returns its failure, and starts no flush. The tester's restore now ends with "no space left on device".

**Test.** `TestFullDiskFailsTheFlush` in `internal/cluster/archive`, where 33 memtables waited without the fix.

**Cost.** None. A write that is already waiting behind 64 MiB for a slow disk when that fills would still wait until there is room. That was read, and not reproduced.
