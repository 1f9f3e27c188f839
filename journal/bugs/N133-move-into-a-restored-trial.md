# N133: a move into a restored trial is not refused

**Found by.** The tester of this round's fixes to backups.

**How it showed.** A trial cluster was restored onto other machines, and `--loading` was accepted although it had counted bytes.

**Cause.** The fix of R18 exempted restored clusters.

**Fix.** The exemption is gone. No step of a restore needs `--loading`.

**Test.** `TestAMoveIntoAClusterThatHasCountedBytesIsRefused`.

**Cost.** After a restore, `--loading` needs `--earlier-totals-applied`.
