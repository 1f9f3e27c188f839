# N19. A split left new shards without a leader although nothing had rebooted

**Found by** the testers of replication and of changes to a cluster, and by splitting seeds 287, 100475 and 200832.

**How it showed.** A node ran on a full disk during a split, or was down while the others restarted and split. When it returned beside one other node, the new shards waited for a vouch.

**Cause.** A split's entry names each node's spell, and a child starts in doubt unless that is still the node's own. A node in memory drew a new spell, and a restarted leader knew none for an absent node.

**Fix.** The spell belongs to the node's [incarnation](../incarnations.md). A run in memory continues that, and every node keeps the others' across its own restarts. The second half needs feature level 5.

**Test.** `TestASplitPutsNoNodeInDoubtThatKeptItsDisk` and `TestSeedsThatOnceFailed` in `internal/faultsim`.

**Cost.** None beyond that of incarnations.
