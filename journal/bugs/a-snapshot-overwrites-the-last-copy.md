# After a false vouch, a snapshot overwrote the last copy of lost writes

**Found by** a developer whose change shifted the simulator's draws. `TestAReplicaThatItsLeaderContradictsStops` failed on 7 of 300 seeds.

**How it showed.** An operator vouched for an older disk, and the shard went on without acknowledged writes. The node that still had them came back, and the status showed a whole cluster. That node should have stopped its replica and asked for its disk to be kept.

**Cause.** The test was right. A replica compared only the leader's entries with its own. Once the leader had compacted those, it sent a snapshot, which Raft installs over anything. In real use that is the likelier case, since the node is usually away for long.

**Fix.** From feature level 5 a snapshot lists where its log's last 16 terms began. A replica whose last committed entry has another term there stops.

**What is left.** Nothing is seen after 16 more elections, or if the replica had not yet stored that the writes were committed. The snapshot's history arrives before the check, so the kept disk's archive also has rows of the leader's.

**Test.** That test now forces both ways, and passed 150 seeds of each.

**Cost.** Up to about 100 bytes in each record of the log.
