# N84. The status allowed a loss that stopped the cluster

**Found by** the tester of changes to a cluster.

**How it showed.** With the link between B and C down, A said that the cluster was fully replicated and could lose a node. A was stopped, and every announce was refused.

**Cause.** The status counted the voters that keep up with their leader, and never asked whether they hear each other.

**Fix.** A loss is allowed only if it leaves a majority in which each voter has a link with every other. A majority that hangs together through one node is not enough, since the longest log may be another's. Every status names the link, and none says fully replicated, which is what an upgrade waits for.

**Test.** `TestEveryLossThatTheStatusAllowsIsSurvived` in `internal/faultsim` breaks links, hangs disks and kills nodes, and then makes the largest loss that any status allows. Its first form chose the victims at random, and passed without the fix. It now takes the soundest nodes.

**Cost.** With five replicas and a broken link, the status may allow one loss fewer than would happen to work.
