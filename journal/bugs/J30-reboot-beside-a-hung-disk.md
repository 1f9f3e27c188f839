# J30. A reboot beside a hung disk needed a vouch

**Found by** the tester of replication, on real processes.

**How it showed.** C's disk had hung for 45 s, and the status had it as dead. A rebooted, and 9 groups stayed down.

**Cause.** C was not silent, and so not suspended. But its answers waited for its disk.

**Fix.** Once it counts as dead it answers from memory, as a node with a full disk does. It so goes on following the directory, and passing announces on. See [one notion of a dead voter](../one-notion-of-death.md).

**Test.** `TestARebootBesideAHungDiskNeedsNoOperator` in `internal/faultsim`, and the hung disks of `TestReplacingSeeds`.

**Cost.** None.
