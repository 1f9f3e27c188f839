package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Every majority of a group's voters has one that learns of the next membership, so an old disk cannot decide under an earlier one.
// The exception is a lone voter, which is a majority by itself. Its node notes the later nodes outside the data directory,
// and the replica waits for those; see heardEnough. If a whole machine goes back to before its cluster grew, that note goes too,
// and nothing tells the start from a reboot until another node is heard. This file is what happens then:
//
//   - No node that knows of the growth routes to the lone voter, or takes its answers.
//   - The lone voter never leads again under that membership.
//   - If it has led meanwhile, its disk is a fork. It answers as one that has forgotten everything, so that the others
//     can recover from a reboot, and is set aside once they serve every group.

var errLedAlone = fsm.Refuse(fsm.Conflict, "this disk is a copy from before the cluster grew, and has since served alone; "+
	"start the other nodes, and it is rebuilt from them")

func (m *membership) lone() bool { return len(m.Voters) == 1 && !m.joint() }

// outgrew reports whether an earlier membership had a lone voter, and this one has more.
func (m *membership) outgrew(earlier membership) bool {
	return earlier.lone() && !m.lone() && m.Index > earlier.Index
}

// loneTermAt is the least term in which a lone voter goes on after a reboot: the time in seconds. A fork
// so has a later term than the change that it lacks, and a disk that is merely old has not.
func loneTermAt(now Time) uint64 { return uint64(max(0, now.UnixMs/1000)) }

// outgrown reports whether the replica is the lone voter to the end of its log, and the group is known to have grown.
func (r *replica) outgrown() bool {
	known := &r.group.members
	return known.outgrew(r.handed.Members) && r.handed.Members.votes(r.state.ID) && known.outgrew(r.lastMembers())
}

// ledAlone reports whether an outgrown replica has entries that its group never had.
func (r *replica) ledAlone() bool {
	last, known := r.log.last(), r.group.members.position
	return r.outgrown() && (r.lead != nil || last.Term > known.Term || last.Index >= known.Index)
}

// noticeFork must follow any news of memberships within the same turn, since this node's heartbeats and answers pass that news on as its own.
func (h *Host) noticeFork() {
	if h.forked || !slices.ContainsFunc(h.groups, func(g *group) bool { return g.replica != nil && g.replica.ledAlone() }) {
		return
	}
	h.forked = true
	h.env.Logger.Error("this disk is a copy from before the cluster grew, and has served alone; the cluster does not have what it acknowledged meanwhile")
	h.doubtReplicas()
}

// forkedHeirIn returns the voter, if any, that a fork would have in a shard that was split off since. It never makes
// that replica, so it answers for it, as one that has forgotten everything and stores no fence.
func (h *Host) forkedHeirIn(g *group) ID {
	if !h.forked || g.replica != nil && g.replica.trust() != Empty {
		return 0
	}
	if ancestor, _ := h.nearestAncestor(g); ancestor != nil && ancestor.replica != nil {
		return ancestor.replica.heirIn(g)
	}
	return 0
}

// behindItsLearner reports whether the replica is a lone voter that lacks a committed entry. A lone voter commits on its own disk, so that is an older copy.
func (r *replica) behindItsLearner() bool {
	members := &r.group.members
	return members.lone() && members.votes(r.state.ID) && r.trust() == BelowFloor
}

// IsASpentFork reports whether the disk is a fork whose answers are no longer needed. The node should then start again on an empty store.
func (h *Host) IsASpentFork() bool {
	return h.forked && !slices.ContainsFunc(h.groups, func(g *group) bool { return !h.served(g) })
}
