package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/deaths"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func (h *Host) signsOf(node roster.NodeID) deaths.Signs {
	info := &h.nodeHeartbeatOf(node).info
	signs := deaths.Signs{Reachable: h.reachable(node), DiskFull: info.DiskFull, DiskStall: info.DiskStall}
	if node != h.config.Self {
		p := h.peer(node)
		signs.Silent, signs.Unheard, signs.HeardByOthers = h.awake-p.heardAt, p.boot == 0, !signs.Reachable && h.heardByOthers(node)
	}
	return signs
}

func (h *Host) heardByOthers(node roster.NodeID) bool {
	return slices.ContainsFunc(h.peers, func(p *peer) bool { return h.reachable(p.id) && slices.Contains(p.nodeHeartbeat.Hears, node) })
}

// maybeMarkDead tells the roster, on its leader, of nodes that have died or come back.
func (h *Host) maybeMarkDead() {
	h.deaths.Tick(h.plan, h.awake)
	if h.awake < h.markAt || !h.Leads(fsm.Roster) {
		return
	}
	marks, due := h.deaths.Due(h.plan, h.awake)
	if !due {
		return
	}
	for _, id := range marks.Nodes {
		h.env.Logger.Warn("planning replicas anew", "node", id, "dead", marks.Dead)
		h.counters[nodesMarked]++
	}
	h.markAt = h.awake + requestTimeout
	// If it fails, the plan still differs after markAt and it is sent again.
	h.Submit(fsm.Roster, Command, marks.Command(), func([]byte, error) {})
}
