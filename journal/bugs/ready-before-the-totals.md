# Nodes are ready before the totals have caught up

**Found by** a tester of the record, as one late read in 5,952 on starved cores. The developer of storage repeated it on real processes.

**How it showed.** Three nodes with default settings were killed under 240 announces a second, and started 5 s later. After each of 11 restarts, every `/readyz` passed while `claimed` lacked announces from up to 10.7 s before.
That lasted for 2.8 to 3.4 s, and nothing was lost. An announce that was acknowledged while all nodes were ready never took over 2.8 s, so the tester's read, 22 s after a restart, is not explained. 79328b7 was not run.

**Cause.** Readiness asks only whether announces can be acknowledged. A new leader looks at its outbox once a period, sends the old batch again, and sends the next a period later.

**What was tried.** After its start, a node failed `/readyz` until each torrent shard that it led had an empty outbox, or two batches confirmed by each member shard. No read was then late in four restarts.
But the cluster was ready after 5.1 to 5.4 s in place of 0.9, which is past the promised 5 s for a restart, and a load balancer would refuse announces meanwhile that the nodes could take.
It would also keep every node unready while a member shard is down, which is promised to delay nobody's announces. It was not kept.

Sending the second batch at once would shorten the lag and not end it. That was not built.

**Fix.** From level 4, [reads wait for the outbox](../reads-wait-for-the-outbox.md).

**Test.** `TestNodesAreReadyBeforeTheTotalsHaveCaughtUp` in `internal/faultsim`.
