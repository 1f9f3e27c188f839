package node

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

var errNotLeading = fmt.Errorf("%w: another node has taken this shard's work over", fsm.ErrUnavailable)

// asLeader is the Caller of a shard's worker that goes on for as long as it finds work, which under load is for good.
// It refuses calls to that shard once this node has stopped leading it. They would be forwarded and succeed,
// so each former leader would repeat all that the present one does.
type asLeader struct {
	fsm.Caller
	shard fsm.Group
	leads func(fsm.Group) bool
}

// Propose implements fsm.Caller.
func (c asLeader) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if group == c.shard && !c.leads(group) {
		return nil, errNotLeading
	}
	return c.Caller.Propose(group, command)
}

// Query implements fsm.Caller.
func (c asLeader) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group == c.shard && !c.leads(group) {
		return nil, errNotLeading
	}
	return c.Caller.Query(group, query)
}
