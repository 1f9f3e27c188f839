package cluster

import (
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (e *engine) probesAddresses() bool { return e.mesh.Level().Follows(model.NodesTellOfAbsences) }

func (e *engine) undialled() (nodes replica.Undialled) {
	if !e.probesAddresses() {
		return nil
	}
	for node, failed := range e.mesh.Undialled() {
		if nodes == nil {
			nodes = replica.Undialled{}
		}
		nodes[roster.NodeID(node)] = failed
	}
	return nodes
}

// ownAddressOf returns a node's address by its own configuration.
func (e *engine) ownAddressOf(node roster.NodeID) string {
	if node == e.node.self.ID {
		return e.node.self.Addr
	}
	return e.mesh.OwnAddressOf(uint64(node))
}
