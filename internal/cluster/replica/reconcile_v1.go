package replica

import (
	"go.etcd.io/raft/v3/raftpb"
)

// Feature level 1 had no joint consensus. A new replica became a fourth voter,
// so a data directory of that level can hold a group with one too many.

// maybeRemoveVoter drops a voter too many, if a majority of the rest keeps up.
// A leader that has to go hands over first, and the next one removes it.
func (r *replica) maybeRemoveVoter() bool {
	voters := r.handed.Members.Voters
	if len(voters) <= r.host.plan.Voters() {
		return false
	}
	spare := r.spareVoter(voters)
	if spare == 0 {
		return false
	}
	if r.removalOf(spare) == raftpb.ConfChangeAddLearnerNode {
		return r.changeMembers(raftpb.ConfChangeAddLearnerNode, spare, votersDemoted)
	}
	return r.changeMembers(raftpb.ConfChangeRemoveNode, spare, votersRemoved)
}
