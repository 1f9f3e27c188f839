# N323: a late announce counts again after more files are chosen

**Found by.** The tester who checked a record of late, deaf clients.

**How it showed.** A client chose more files and stopped, and an earlier announce arrived. 190 MB were counted for 100.

**Cause.** The announce lacked less than the `stopped`, which the series took for a later run's progress.

**Fix.** `left` shows nothing of a leg that has come to lack more than it began with.

**Test.** `TestALateRequestAroundAStartCountsOnce`.

**Cost.** The next run of such a client can wait an announce longer.
