# N287: a copied `started` lists an echoing client that has stopped

**Found by** the tester of the fixes for listings, on real processes.

**How it showed.** A client resumed and stopped, and a copy of that `started` followed. The scrape showed one seeder, for four clients of four.

**Cause.** The requests went to different nodes, and so had different URLs. The counter keeps no fingerprint of a request that brought a new `tracker id`, and knows its copy only by a later echo at the same URL.

**Fix.** A start that would list an unlisted peer is redirected if it echoes an id from before the last word. Transmission's is not, under an unchanged peer id, since each edit of its URLs repeats its start.

**Test.** `TestACopiedStartListsNoEchoingClientThatHasStopped`.

**Cost.** One more redirect for a real resume whose client did not read the reply to its `stopped`.
