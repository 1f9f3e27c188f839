# N20. A replaced machine with an empty disk took its successor's place

**Found by** the tester of changes to a cluster.

**How it showed.** While the successor was stopped for seconds, the old machine was given every replica, and the successor then gave up its own.

**Cause.** A replaced machine was known only by its store. A node without a link admitted any unknown store.

**Fix.** A new store is admitted only at the roster's address. That holds while this node's roster is current, and for 15 s more. Without that condition, a node that had missed `cluster add` would refuse the successor, and might need it to learn better. The status names the refused address, and the command that would admit it.

**Test.** `TestAReplacedMachineWithAnEmptyDiskStaysRefused` in `internal/cluster`.

**Cost.** A replacement at a new address copies nothing until `cluster add`, which the manual already asked for.
