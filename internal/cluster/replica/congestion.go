package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// Announces give way on a link that the network cannot keep up with, so that Raft's
// own messages and the other kinds of request still cross it in time. They wait, and
// fail only at their deadline: a refusal costs that network as many packets as an
// acknowledgement does, and brings the client back.

func (h *Host) congested(node roster.NodeID) bool {
	return node != 0 && node != h.config.Self && h.env.Network.Congested(node, len(h.peer(node).frame.Buffer()))
}

// holdsBack reports whether a batch must wait for room on the links that it needs first.
func (h *Host) holdsBack(b *batch) bool {
	if b.kind != Bulk {
		return false
	}
	if h.Leads(b.group.name) {
		return b.group.replica.quorumCongested()
	}
	return h.congested(b.group.route.leader)
}

// withholds reports whether a leader keeps its entries from a sick follower whose link is full, since
// the others make a majority. Raft would send them again and again, and megabytes would queue up.
// The follower's copy of the directory is worth its few bytes.
func (r *replica) withholds(follower roster.NodeID) bool {
	h := r.host
	if !h.health.findings[follower].Distrusted || roster.KeptEverywhere(r.group.name) {
		return false
	}
	if !h.peer(follower).meter.backlog.lasts && !h.congested(follower) {
		return false
	}
	behind := r.behind()
	return !slices.ContainsFunc(r.handed.Members.voting(), func(id ID) bool {
		return id.Node() != follower && !h.keepsUp(r.group, id, behind)
	})
}

// quorumCongested reports whether a leader's entry would need a congested link to reach a majority.
func (r *replica) quorumCongested() bool {
	h, voters := r.host, r.handed.Members.Voters
	var congested, free int
	for _, id := range voters {
		if h.congested(id.Node()) {
			congested++
		} else if h.reachable(id.Node()) {
			free++
		}
	}
	return congested > 0 && free <= len(voters)/2
}
