package replica

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// hungDisk lets a node whose disk has hung until it counts as dead answer replicas in doubt, as one with a full disk does. Its
// votes are then not suspended, which would cut its copy of the directory off, and so end the announces that it passes on.
//
// Writes end in order, and every acknowledgement and vote waits for one. So until a write from
// after notedAt has ended, the node has promised nothing beyond what its replicas had then.
type hungDisk struct {
	notedAt time.Duration
	known   map[fsm.Group]knowledge
}

func (h *Host) hangsOn(node roster.NodeID) bool {
	return h.nodeHeartbeatOf(node).info.DiskStall > h.config.DeadAfter
}

func (h *Host) answersFromMemory() bool {
	return h.hung.known != nil && h.diskStall() > 0 && h.writer.underWay[0].startedAt < h.hung.notedAt
}

func (h *Host) tickHungDisk() {
	if h.answersFromMemory() {
		return
	}
	if h.hung = (hungDisk{}); h.diskStall() <= h.config.DeadAfter {
		return
	}
	h.hung = hungDisk{notedAt: h.awake, known: map[fsm.Group]knowledge{}}
	for _, g := range h.groups {
		if r := g.replica; r != nil && r.trust() != Empty {
			r.recallMembers()
			h.hung.known[g.name] = r.knowledge()
		}
	}
}

// answerFromHungDisk is silent while it leads, since it can then still commit later entries.
func (h *Host) answerFromHungDisk(g *group, out answer) {
	if known := h.hung.known[g.name]; known.From != 0 && !h.Leads(g.name) {
		out.knowledge, out.Members, out.fencing = known, g.members, false
		h.addToFrame(out.Asker.Node(), h.formOf(&out))
	}
}
