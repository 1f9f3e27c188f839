# A replaced machine took its node back

**Found by** the tester of the operator's tools.

**How it showed.** The old machine ran while its replacement was down for 20 s. It was let in, and the replacement was refused for good.

**Cause.** Any former data directory was admitted after 15 s without a link. That was meant for a disk that is put back.

**Fix.** A former data directory is admitted only on a connection that this node has dialled to the roster's address. Of two processes, the one at that address wins, also if the old machine comes with an empty disk.

**Cost.** To go back to the old machine, name its address with `cluster add`.

**Test.** `TestAFormerStoreIsAdmittedOnlyAtItsNodesAddress` in `internal/cluster/link`.
