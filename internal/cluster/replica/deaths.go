package replica

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// maybeMarkDead tells the roster, on its leader, of nodes that have died or come back. The roster then plans their replicas anew.
//
// A zone's nodes are marked together. One at a time, each would be planned the replicas of the
// other, and a zone that was only cut off for a minute would copy half its shards again.
func (h *Host) maybeMarkDead() {
	h.watchTheDead()
	if h.awake < h.markAt || !h.Leads(fsm.Roster) {
		return
	}
	for _, node := range h.plan.Nodes {
		marks := roster.Marks{Dead: !node.Dead}
		switch {
		case !node.Dead && h.goneFor(node.ID, h.config.DeadAfter):
			marks.Nodes = h.alikeInZone(node, func(id roster.NodeID) bool { return h.goneFor(id, h.config.DeadAfter/2) })
		case node.Dead && h.isBack(node.ID) && !h.awaitsZone(node):
			marks.Nodes = h.alikeInZone(node, h.isBack)
		default:
			continue
		}
		for _, id := range marks.Nodes {
			h.env.Logger.Warn("planning replicas anew", "node", id, "dead", marks.Dead)
			h.counters[nodesMarked]++
		}
		h.markAt = h.awake + requestTimeout
		// If it fails, the plan still differs after markAt and it is sent again.
		h.Submit(fsm.Roster, Command, marks.Command(), func([]byte, error) {})
		return
	}
}

// watchTheDead runs on every node, since any may come to lead the roster.
func (h *Host) watchTheDead() {
	if h.survey.goneAt == nil {
		h.survey.goneAt = map[roster.NodeID]time.Duration{}
	}
	for _, node := range h.plan.Nodes {
		if node.Dead && !h.isBack(node.ID) {
			h.survey.goneAt[node.ID] = h.awake
		}
	}
}

func (h *Host) goneFor(id roster.NodeID, length time.Duration) bool {
	info := &h.nodeHeartbeatOf(id).info
	return info.DiskFull || info.DiskStall > length || h.silentFor(id, length)
}

func (h *Host) silentFor(id roster.NodeID, length time.Duration) bool {
	return id != h.config.Self && h.awake-h.peer(id).heardAt > length
}

func (h *Host) isBack(id roster.NodeID) bool {
	return h.reachable(id) && !h.nodeHeartbeatOf(id).info.DiskFull && !h.diskStalledOn(id)
}

// alikeInZone lists the nodes that share a node's zone and its mark, and pass a test.
func (h *Host) alikeInZone(node roster.Node, passes func(roster.NodeID) bool) (ids []roster.NodeID) {
	for _, other := range h.plan.Nodes {
		if h.plan.SameZone(node.ID, other.ID) && other.Dead == node.Dead && passes(other.ID) {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// awaitsZone reports whether a node is only just back, and others of its zone may follow. It votes and answers meanwhile.
func (h *Host) awaitsZone(node roster.Node) bool {
	missing := h.alikeInZone(node, func(id roster.NodeID) bool { return !h.reachable(id) })
	return len(missing) > 0 && h.awake-h.survey.goneAt[node.ID] < h.config.DeadAfter
}
