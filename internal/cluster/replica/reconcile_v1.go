package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// At feature level 1 there is no joint consensus. A new replica becomes a fourth
// voter, and the old one is then removed.

// maybeRemoveVoter drops a voter too many, if a majority of the rest keeps up.
// A leader that has to go hands over first, and the next one removes it.
func (r *replica) maybeRemoveVoter() bool {
	voters := r.handed.Members.Voters
	if len(voters) <= roster.Voters {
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
