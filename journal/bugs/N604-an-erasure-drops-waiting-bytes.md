# N604: an erasure drops bytes that wait

**Found by** the tester of the core, on real processes.

**How it showed.** A member was erased while an announce waited behind a missing `seq`, or for the next announce. 1,000 MiB counted of 1,300.

**Cause.** The erasure dropped the records before the sweep had ended their waits.

**Fix.** The erasure first ends them as silence would, since no further request can come.

**Test.** `TestAnErasureCountsTheBytesThatWait`.

**Cost.** An erasure reads the shard's table of waits once.
