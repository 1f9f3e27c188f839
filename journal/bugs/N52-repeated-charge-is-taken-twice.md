# N52: a repeated charge was taken twice

**Found by** the tester of the staff API, on real processes.

**How it showed.** A late attempt under the same key raised a charge from 15.2 to 23.7 MiB.

**Cause.** The torrent shard's step had no ticket.

**Fix.** Each record keeps the ticket of its latest decision, and takes none that is as old, or older than the download.

**Test.** `TestALateAttemptAtAChargeLeavesAGrownCaseAlone`.

**Cost.** None.
