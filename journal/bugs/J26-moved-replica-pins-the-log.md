# A replica that has moved away pins its node's log

**Found by** the tester of replication and storage.

**How it showed.** With one zone lost, replicas moved to a new node. The log of the node that they left then grew from 132 to 751 MiB, and its neighbour's from 140 to 150.

**Cause.** The log could copy a group's entries out of an old file only from memory. A group with released entries waited for its next snapshot, and a replica that has ended or stopped takes none.

**Fix.** The copy uses [the log's reader](../reading-the-log-back.md), so no group can hold a file. A replica that is given up also discards its entries, which no program could use without its state. The rule that forced a snapshot five minutes after a release is gone.

**Cost.** A frame that carries a piece of such a copy first waits for up to 256 reads. Released entries now count as live, and the log may be three times that: in the script the two logs ended at 335 and 416 MiB.

**Test.** `TestReleasedEntriesOfAGroupThatTakesNoSnapshotDoNotHoldSpace` in `internal/cluster/wal`.
