package replica

import "github.com/lanternhold/lanternhold/internal/cluster/roster"

// Announces give way on a link that the network cannot keep up with, so that
// Raft's own messages and the other kinds of request still cross it in time.

func (h *Host) jammed(node roster.NodeID) bool {
	return node != 0 && node != h.config.Self && h.env.Network.Jammed(node, len(h.peer(node).frame.Buffer()))
}

// holdsBack reports whether a batch must wait for room on the link to its leader. It is
// not refused, because a leader that has been cut off looks the same until it is replaced.
func (h *Host) holdsBack(b *batch) bool { return b.kind == Bulk && h.jammed(b.group.route.leader) }

// jammedFor reports whether a leader's links have no room for a caller's commands:
// either for their replies, or for their entry to reach a majority.
func (r *replica) jammedFor(c caller) bool {
	h, voters := r.host, r.handed.Members.Voters
	var jammed, free int
	for _, id := range voters {
		if h.jammed(id.Node()) {
			jammed++
		} else if h.reachable(id.Node()) {
			free++
		}
	}
	return jammed > 0 && free <= len(voters)/2 || h.jammed(c.node)
}
