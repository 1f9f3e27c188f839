# Checking the repairs that the status names

**Problem.** The simulator healed every fault itself, so it never showed whether the status names the right repair, or all that are needed.

**Choice.** `TestTheRepairsThatTheStatusNamesMakeTheClusterWhole` causes lasting faults, reads the API's own sentences, and does only what they say. Each must be true. Where one says that a disk may be lost, the test wipes it. The cluster must end whole, with exact totals. Acting on the status's fields would have left out the code that chooses among them.

**Result.** 150 seeds each of three and five replicas passed, with 593 repairs of eight kinds. 143 of them wiped a disk, and 10 were vouches. Certificates, memory, refused nodes, upgrades and drained nodes are not among its faults.

**A wrong alarm.** At first a wiped node kept its hung disk. It never wrote its log, so the status named nothing. A real process cannot start on such a disk, and the test now gives it a sound one. The status would still miss a disk that hangs between a new node's start and its first write to the log.
