package replica

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const (
	// handoverPatience is how long another voter must look better before it is
	// made leader. Reports lag, and a handover holds commands back for a moment.
	handoverPatience = 1500 * time.Millisecond
	// linkPatience replaces it while the leader misses a node that the other voter
	// reaches, since that node's requests wait. It covers the lag of one beacon.
	linkPatience = beaconInterval + 3*tickInterval
	// handoverRetry is the pause after one that failed, which held them for a second.
	handoverRetry = 5 * time.Second
)

// handover is a leader's intent to pass its group to a better node.
type handover struct {
	to      ID
	since   time.Duration
	retryAt time.Duration
}

// Resign makes this node hand over the groups that it leads, and take on no
// more. A planned stop then costs a few milliseconds and not an election.
func (h *Host) Resign() {
	h.resigned = true
	h.sendBeacons()
}

// drawbacks ranks a voter as leader: the lower the better, by the first difference.
func (r *replica) drawbacks(id ID) [4]int {
	h := r.host
	node := h.beaconOf(id.Node())
	rank := slices.Index(h.plan.Placement[r.group.name], id.Node())
	if rank < 0 {
		rank = roster.Voters
	}
	var leaving, unfit int
	if node.Resigned || h.reportOf(id.Node(), r.group).Damaged || r.group.differs(id) {
		leaving = 1
	}
	// It must give way even to a poor leader, or it could not be removed.
	if r.mustLeave(id) {
		leaving = 1
	}
	if node.BadClock || node.SlowDisk {
		unfit, rank = 1, 0 // Nothing is gained by a move from one such node to another.
	}
	// If the link between two nodes is down, a third can serve them both.
	return [...]int{leaving, unfit, -node.Links, rank}
}

func (r *replica) maybeHandOver() {
	h, intent := r.host, &r.lead.handover
	best, least, behind := r.state.ID, r.drawbacks(r.state.ID), r.behind()
	for _, id := range r.handed.Members.Voters {
		if !h.keepsUp(r.group, id, behind) {
			continue
		}
		if drawbacks := r.drawbacks(id); slices.Compare(drawbacks[:], least[:]) < 0 {
			best, least = id, drawbacks
		}
	}
	if best != intent.to {
		intent.to, intent.since = best, h.awake
	}
	if best == r.state.ID || h.awake < intent.retryAt || h.awake-intent.since < h.patienceWith(best.Node()) {
		return
	}
	intent.retryAt = h.awake + handoverRetry
	h.counters[handovers]++
	r.node.TransferLeader(uint64(best))
	r.drain()
}

// patienceWith returns how long another voter must look better than this leader.
func (h *Host) patienceWith(node roster.NodeID) time.Duration {
	switch {
	case h.resigned:
		return 0
	case h.beaconOf(node).Links > h.beacons.last.Links:
		return linkPatience
	}
	return handoverPatience
}
