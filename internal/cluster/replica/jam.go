package replica

import "github.com/lanternhold/lanternhold/internal/cluster/roster"

// Announces give way on a link that the network cannot keep up with, so that Raft's
// own messages and the other kinds of request still cross it in time. They wait, and
// fail only at their deadline: a refusal costs that network as many packets as an
// acknowledgement does, and brings the client back.

func (h *Host) jammed(node roster.NodeID) bool {
	return node != 0 && node != h.config.Self && h.env.Network.Jammed(node, len(h.peer(node).frame.Buffer()))
}

// holdsBack reports whether a batch must wait for room on the links that it needs first.
func (h *Host) holdsBack(b *batch) bool {
	if b.kind != Bulk {
		return false
	}
	if h.Leads(b.group.name) {
		return b.group.replica.quorumJammed()
	}
	return h.jammed(b.group.route.leader)
}

// quorumJammed reports whether a leader's entry would need a jammed link to reach a majority.
func (r *replica) quorumJammed() bool {
	h, voters := r.host, r.handed.Members.Voters
	var jammed, free int
	for _, id := range voters {
		if h.jammed(id.Node()) {
			jammed++
		} else if h.reachable(id.Node()) {
			free++
		}
	}
	return jammed > 0 && free <= len(voters)/2
}
