package cluster

import (
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ShareMemory tells the other nodes how this one stands against its budget, and brings Admission up to date.
func (n *Node) ShareMemory(memory replica.Memory) {
	admissions, err := ask(n.engine.Load(), func(host *replica.Host) replica.Admissions {
		host.SetMemory(memory)
		return host.Admissions()
	})
	if err == nil {
		n.admissions.Store(&admissions)
	}
}

// Admission returns the strictest of the nodes that hold a group. It does not block.
func (n *Node) Admission(group fsm.Group) model.Admission {
	if admissions := n.admissions.Load(); admissions != nil {
		return (*admissions)[group]
	}
	return model.AdmitEveryone
}
