# Two old disks go on without their last writes (open: no fix is possible)

Superseded where a continuous backup runs: see [old disks and the backup](../old-disks-and-the-backup.md).

**Found by** the design, which states it as an exception.

**How it shows.** A and B acknowledge while C is down. Both come back as copies from before that, on rebooted machines, and the three go on.

**Proof.** Take two histories, equal until C goes down.

1. A and B lose power at that moment.
2. They are copied at that moment, acknowledge more, lose power, and have the copies put back.

Every disk and every memory is then the same in both, C's too. The first is a power cut, through which the cluster must serve. So it serves in the second.
A marker would have to lie outside the disks and outlast a reboot, such as a TPM's counter, which rented machines seldom have. The clock cannot tell, since the power may be off for any time.

**What does tell.** If either machine did not reboot, its restart marker gives the disk up. If C has any of the later writes, the floors keep what it has.
A vouch for a restored disk is the same case: with the third replica away, the running nodes are as they would be after a true one.

**Test.** `TestKnownBugTwoOldDisksGoOnWithoutTheirLastWrites` in `internal/faultsim`, expected to fail.
