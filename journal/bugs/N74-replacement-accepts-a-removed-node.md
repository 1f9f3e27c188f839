# N74. A replacement machine accepted a removed node

**Found by** the tester of changes to a cluster.

**How it showed.** A machine was set up from its `node-N` folder while the other nodes were paused. It linked with a removed node, and showed that as up.

**Cause.** The removed nodes were known from the roster, the store and a folder beside the credentials. A new machine has none of those, and a node that was down during the removal and then lost its disk has an outdated folder.

**Fix.** A node without a roster links with a peer only once another has introduced it. From feature level 5 a greeting lists the removed nodes, and says whether its sender's roster is current. One current node's word is enough. Where none is current, it takes the word of every configured node, so that a survivor's status still sees two emptied nodes. Below level 5 any second node's greeting is enough, since that would have raised the level.

Having the manual copy the folder was rejected, since a dead machine has nothing to copy. A peer's own claim to be current was rejected, since the removed machine is the one that cannot be trusted.

**What is left.** A node that was down during a removal and keeps its disk accepts the removed node until it hears of the removal, as `TestKnownBugANodeThatMissedARemovalLinksWithTheRemovedNode` shows. It must be able to make a majority with any one peer after a restart. `TestANodeThatMissedARemovalMeetsWhatItWouldWithoutOne` plays a removal after which the two nodes' files are, byte for byte, those of a history without one, in which they are the only majority. Refusing a removal while any other node is down would close this, but neither of two dead nodes could then be removed. Two removed certificates in the hands of one liar can introduce each other.

**Test.** `TestANewMachineLinksWithNoRemovedNode` in `internal/cluster`.

**Cost.** An empty node that reaches only one other node does not link with it. It could not have been rebuilt then, and the status says why it waits.
