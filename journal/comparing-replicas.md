# Replicas that stop or differ

Nothing compared running replicas, and a panic in any state machine would have ended all three nodes at every start.

## Comparing

| option | why not |
| --- | --- |
| Hash the snapshots that are taken anyway | Replicas take them at different entries on purpose, so that they do not pause together. |
| A running hash of the commands | It shows equal logs, which Raft already gives. The faults that matter are in applying them. |
| **A checksum command in the log**, as in CockroachDB | |

The hash is of the copy-on-write snapshot, a piece at a time between commands. Two such snapshots at once would make a torrent shard
copy everything, so a replica that is saving one skips that comparison. Results travel with the beacons, and every node compares
them itself. A comparison on the leader alone would be lost with it, and would trust the one replica that clients see.

CockroachDB ends the odd replica. Here it only gives up the lead. With a bug that depends on map order all three may differ, or the
two may be wrong, and a rebuild would destroy the evidence.

## Stopping

- A stopped replica is silent to a peer that asks about its own disk. Answering "I have nothing" would pass for a wiped disk, and could clear an old one.
- The archive skips entries at or below its mark when the log is applied again. Half an entry's writes would have passed for all of them, so they are dropped.
- A query that panics is only answered with an error. It is retried at the next leader, so stopping would let one read end the shard.
- `/readyz` at first ignored a shard that had stopped, lest the load balancer drop every node for one shard. [It no longer does](bugs/K54-ready-beside-a-stopped-shard.md).
