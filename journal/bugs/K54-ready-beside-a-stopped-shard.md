# `/readyz` passed while a shard had stopped

**Found by** reading the design.

**How it showed.** With a torrent shard stopped on its replicas, every node passed `/readyz`, and the status began with "announces are acknowledged". Its repairs did name the shard.

**Cause.** One test decided both whether a node serves, and what it says of itself. It left a stopped shard out, so that the others would be served.

**Fix.** `/readyz`, the status and the metric `ready` fail while a torrent shard has lost its majority to stops. The node still answers for the other shards.
A stopped member shard refuses no announce, so it is only named. A backup is no longer copied from a replica that differs.

**Cost.** A load balancer that drops failing nodes drops all of them, as it does while a torrent shard has no leader.

**Why a lone replica is not rebuilt.** No rebuild was built, for these reasons.

- One replica differs if its memory failed. It also differs if the other two run a build that applies a command wrongly, as they may in an upgrade. The checksums are
  the same in both cases, and in the second a rebuild replaces the only right state with the wrong one.
- The replica has written its own history into the archive, so a snapshot alone would not mend it. All shards share that archive, and the evidence can be kept only for the whole node.
  Under a bug that depends on map order, each node is the odd one in some shard, and all three would set their stores aside.
- A replica stops alone if its build lacks a command, and then it cannot load the others' snapshot either. If its memory failed, a restart mends it from its own files.

The status names the replica and the steps. No promise covers bad memory, and no command is known that stops or splits replicas.

**Test.** `TestACommandThatCannotBeAppliedStopsItsGroupAlone` in `internal/cluster`.
