# N171. The status said that announces were acknowledged during a load

**Found by** the tester of the fixes to the status.

**How it showed.** With the setting `loading` on, every announce got 503, and the status named nothing.

**Cause.** The headline went only by replication.

**Fix.** The headline and a repair name the setting. `/readyz` still passes, since no other node could do better, and the load itself needs the API.

**Test.** `TestThePrintedStatusSaysThatALoadRefusesAnnounces` in `internal/api`.

**Cost.** None.
