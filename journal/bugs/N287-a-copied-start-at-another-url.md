# N287: a copied `started` lists an echoing client that has stopped (open)

**Found by** the tester of the fixes for listings, on real processes.

**How it showed.** A client resumed and stopped, and a copy of that `started` followed. The scrape showed one seeder, for four clients of four.

**Cause.** The requests went to different nodes, and so had different URLs. The counter keeps no fingerprint of a request that brought a new `tracker id`, and knows its copy only by a later echo at the same URL. At the URL of the `stopped`, the copy lists nobody.

**No remedy was tried.** `mayReviveWrongly` could have any start redirected that echoes an id from before the last word. That would also redirect each real resume whose client did not read the reply to its `stopped`.

**Test.** `TestKnownBugACopiedStartAtAnotherURLListsAClientThatHasStopped`.
