# N226 (R26): lost replies around a pause cost libtorrent's next run

**Found by.** The tester of clients.

**How it showed.** A wholly acknowledged run of 2.2 MB counted nothing. The fifth release does the same.

**Cause.** The count is the higher of two sums. The chain of ids lacks the first run, and the sum of runs never parts a later reading from an open run.

**Fix.** None yet. A remedy to try is to let the series go on for a client that echoes, with its ids in place of its pace.

**Test.** `TestKnownBugLostRepliesAroundAPauseCostTheNextRun`.

**Cost.** None.
