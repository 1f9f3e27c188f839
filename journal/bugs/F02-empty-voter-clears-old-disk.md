# An empty voter's answer cleared an old disk

**Found by** the tester of the operator's tools. K7 is the same fault with three nodes.

**How it showed.** A shard had moved to other nodes, and the disks of its first voters had been replaced. One old disk on a rebooted machine then asked those first voters,
was cleared, and elected a leader without acknowledged writes. With three nodes it took one wiped disk and one old one.

**Cause.** `allAnswered` counted any answer from a voter's node, also that of a node which had lost the voter's state.

**Fix.** An answer counts only if it comes under the voter's own replica id. That holds for lowering a floor too. A later life of the replica on the same node does not count either.

**A wrong guess.** At first a replica also waited for its own node's earlier life. At level 1 both can be voters, and 4 of 1,200 seeds then never healed. The two were never in one majority, so it need not.

**What is left of K7.** Two old copies on rebooted machines, beside a third that lags, are a state that the cluster once really had, so nothing can tell. A false vouch is the operator's word against the only evidence.

**Cost.** A reboot beside an empty replica, with no leader, needs a vouch. The status asks for it. The simulator's `heal` and its scenario of the old disk assumed otherwise, and vouch for a sound disk when its status asks.

**Test.** `TestAnEmptyVoterClearsNoOldDisk` and `TestPowerCutBesideAnEmptyReplicaAsksForAVouch` in `internal/faultsim`.
