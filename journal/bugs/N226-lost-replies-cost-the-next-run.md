# N226 and N403 (R26): lost replies or a late `stopped` cost libtorrent a run

**Found by.** The tester of clients, and for N403 the tester who checked clients' records.

**How it showed.** After lost replies around a pause, a wholly acknowledged run of 2.2 MB counted nothing. With two pauses, a `stopped` that came after the resume was lost, which made 5,503 MiB of 6,507. The fifth release does the same.

**Cause.** A chain of tracker ids puts each run on top of the last reading that it knows of the run before. A later word of that run had no place to go, since a client that echoes kept no sum of runs.

**Fix.** Such a client keeps that sum from its first `stopped` on. Letting the series run for it, as first planned, was not needed.

**Test.** `TestALateStoppedOrLostRepliesCostNoRun`.

**Cost.** The record of a libtorrent or rTorrent that has paused grows by about 30 bytes for each of its last four runs.
