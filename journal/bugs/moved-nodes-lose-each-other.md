# Nodes that had moved did not find each other after a power cut

**Found by** the fifth tester of the operator's tools. 79328b7 has it too.

**How it showed.** Two machines got new addresses as the manual says, and kept their disks. After a power cut of all three the cluster answered 503, with three sound disks, and the status blamed the firewall.

**Cause.** After a reboot a replica applies nothing until its peers have answered. So a node knew only its `node.toml` and the roster's last snapshot, and neither had the other's new address.

**Fix.** A node stores each address that the roster names and its configuration lacks, beside the removed nodes, and dials all of them.

Storing only the newest would need an order among rosters, since a node that starts takes an old snapshot first.

**Cost.** A former address is dialled until its node is removed, as a configured one always was.

**Test.** `TestNodesThatHaveMovedFindEachOtherAfterAPowerCut` in `internal/cluster`.
