package replica

import (
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// Undialled holds the linked nodes that are not known to answer at their addresses in the roster. Its value is true for one that has failed to.
type Undialled map[roster.NodeID]bool

// SetUndialled gives this node's findings, which every node's Status shows. The Host keeps the map.
func (h *Host) SetUndialled(nodes Undialled) { h.undialled = nodes }

// dialsOf returns the reachable nodes that have failed to dial another, and whether all have succeeded.
func (h *Host) dialsOf(node roster.NodeID) (failed []roster.NodeID, confirmed bool) {
	confirmed = true
	for _, other := range h.plan.Nodes {
		findings := h.undialled
		if other.ID != h.config.Self {
			findings = h.nodeHeartbeatOf(other.ID).info.Undialled
		}
		if hasFailed, listed := findings[node]; listed && h.reachable(other.ID) {
			if confirmed = false; hasFailed {
				failed = append(failed, other.ID)
			}
		}
	}
	return failed, confirmed
}
