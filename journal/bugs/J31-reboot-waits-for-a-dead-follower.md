# J31. One reboot waited for a follower that had died with the dead node

**Found by** the tester of replication, on real processes.

**How it showed.** Service returned 12.9 s after the start, against 2.9 s without a follower.

**Cause.** The rebooted voter and the suspended one counted as a majority that might have committed without any proven disk.

**Fix.** Beside a suspension every majority has had the partner in it, so only the partner's disk counts.

**Test.** `TestOneRebootBesideADeadNodeDoesNotWaitForAFollower` in `internal/faultsim`.

**Cost.** None.
