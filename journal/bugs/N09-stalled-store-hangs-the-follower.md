# N9: a stalled reply or upload hangs the follower

**Found by.** The tester of outside services and libraries.

**How it showed.** After one reply that stopped behind its headers, or one upload that the store stopped reading, the follower stored no segment or no base, and logged nothing.

**Cause.** The only limit was Go's `ResponseHeaderTimeout`, which covers neither body. A folder on a dead network share had none at all.

**Fix.** Each connection to a bucket has a deadline that any progress extends by 20 s. Each call to a folder's file system runs beside a timer, and is left behind if it stalls. Calls to nodes already had such a limit in `api/client`.

**Test.** `TestEveryCallToABucketGivesUpOnceItStalls`, `TestASlowUploadIsNoStall`, `TestACallToADeadShareIsGivenUp`.

**Cost.** A folder's objects are synced every 2 MiB, so that no sync is long. A dead share holds up to 256 threads.
