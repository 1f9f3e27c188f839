package replica

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func codeMemory(c *codec.Coder, m *Memory) {
	codec.Uint(c, &m.MemoryNeededBytes)
	codec.Uint(c, &m.MemoryBudgetBytes)
	codec.Uint(c, &m.Admits)
}

// SetMemory gives the figures that the other nodes are told.
func (h *Host) SetMemory(memory Memory) { h.memory = memory }

// Admissions holds the groups that do not admit everyone.
type Admissions map[fsm.Group]model.Admission

// Admissions returns for each group the strictest Admission of the nodes that hold it. A silent node's
// last word stands until it is declared dead, since it will have to apply all that it has missed.
func (h *Host) Admissions() Admissions {
	strictest := Admissions{}
	for _, node := range h.plan.Nodes {
		admits := h.nodeHeartbeatOf(node.ID).info.Memory.Admits
		if admits == model.AdmitEveryone || node.Dead {
			continue
		}
		for _, g := range h.groups {
			if h.plan.Holds(node.ID, g.name) || h.reportOf(node.ID, g).ID != 0 {
				strictest[g.name] = max(strictest[g.name], admits)
			}
		}
	}
	return strictest
}
