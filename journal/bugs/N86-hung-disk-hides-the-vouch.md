# N86. Beside a hung disk, the status never asked for the needed vouch

**Found by** the tester of replication.

**How it showed.** B's disk hung, and A rebooted. Every announce was refused, and the only repair named was that B had a slow disk.

**Cause.** B's answer waits for a sync, but the status counted it as able to answer. For the same reason B was never marked dead, so its replicas never moved to a spare node.

**Fix.** From feature level 5 a node tells how long its oldest write has been under way. After 4 s it counts toward no majority in the status, which names the disk. After 30 s it is marked dead, as a silent node is.

**Test.** `TestARebootBesideAHungDiskAsksForAVouch` and `TestAHungDisksReplicasMoveToASpareNode` in `internal/faultsim`.

**Cost.** In a cluster with spare nodes, a stall of 30 s now causes a rebuild.
