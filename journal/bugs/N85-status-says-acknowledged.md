# N85. The status said that announces were acknowledged while they were refused

**Found by** the testers of replication and of changes to a cluster.

**How it showed.** With two of five nodes dead, 27 of 60 announces were refused. With two of three disks hung all were, and `/readyz` passed on every node.

**Cause.** The headline printed the node's readiness, which ignores a shard that is down everywhere. Readiness asked only for a leader, and followers with hung disks still answer its heartbeats.

**Fix.** The status counts the torrent shards that are down, and the headline and the console give that. A leader reports a group as stalled when an entry has waited 4 s, or when no majority of its disks answers. Readiness, the losses that are allowed and `/readyz` follow that. The other nodes hear of it from feature level 5.

The tester also saw a replica stay behind for good while it was shown as current. It had committed entries that its leader lacked, which follows a loss such as a false vouch. Such a replica now stops, keeps its files, and says so in the status.

**Test.** `TestTwoHungDisksShowInTheStatus`, `TestTheStatusCountsTheShardsThatAreDown` and `TestAReplicaThatItsLeaderContradictsStops` in `internal/faultsim`, and `TestThePrintedStatusNamesEachFault` in `internal/api`.

**Cost.** A few bytes in each node heartbeat.
