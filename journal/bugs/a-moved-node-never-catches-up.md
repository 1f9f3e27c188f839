# A node that named its old address never caught up

**Found by** the second tester of the operator's tools.

**How it showed.** A replacement at a new address kept the old one in its `node.toml`. After `cluster add` it was linked, and got no snapshot.

**Cause.** Links are dialled at the roster's address too, and transfers only at the one that the node names.

**Fix.** A transfer that fails there is dialled at the roster's. It still has to reach the linked store.

**Cost.** One failed dial for each transfer to such a node.

**Test.** `TestAStreamReachesANodeThatNamesItsOldAddress` in `internal/cluster/link`.
