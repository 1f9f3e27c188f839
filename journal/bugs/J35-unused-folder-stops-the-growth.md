# J35. One unused folder stopped the growth from one node

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** After `add-node` with a mistyped address, the two real machines were admitted and never joined. The status said to start the nodes that do not answer, and listed none.

**Cause.** A node without a roster takes no node's word that it was not removed. It waits for a second node with a roster, or for every node in its configuration. A lone node has no second, and the mistyped one never answers.

**Fix.** The first node's own word counts once its greetings have claimed a current roster for over 15 s, and no other has denied it. A removed node's roster is not current for that long. A node without a roster now also lists the nodes of its configuration in its status.

**Test.** `TestAClusterGrowsBesideAFolderThatWasNeverUsed` in `internal/cluster`.

**Cost.** Such a growth takes 15 s longer. Whoever has the key of a removed first node, lies with it, and keeps every other node from a new machine for 15 s can now link with that machine. No fix avoids that, since to the new machine a silent node and one that was never admitted look the same.
