# Beside a hung disk a backup never ends

**Found by** a tester of [the fix for busy nodes](J24-a-busy-node-fails-a-backup.md), which caused it. No release has it.

**How it showed.** With one node's disk frozen, `backup` grew by 2 KiB a second for ever, and a follower got no base.

**Cause.** The new spool blocked on that disk, and padding went on for as long as the work had not returned. So no reader's limit on silence could end it.

**Fix.** A node's spool waits 5 s for a write, and then goes on in memory. Padding now needs progress: a state's ends once no capture on the node has made a piece for a minute, and a file's once nothing has moved for 20 s. The reader then turns to the next node, and the holds lapse.

**Cost.** None.

**Tests.** `TestASpoolGoesOnInMemoryOnceItsDiskHangs` in `cluster/disk`, `TestABackupThatIsStuckFallsSilent` in `backup`, and a case of `TestAStateWaitsForItsTurnWithoutSilenceAndEndsWithItsReader` in `cluster`.
