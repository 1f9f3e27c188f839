package roster

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Change is an operator's change to a node, with the ticket of that request.
type Change = fsm.Ticketed[Node, *Node]

// From feature level 3 on the operator's changes come as these. Each takes effect once,
// and not after a later change to the same node.
var (
	AddOnce    = fsm.Command(180, once(fsm.Replaces, (*Plan).add))
	DrainOnce  = fsm.Command(181, once(1, (*Plan).drain))
	RemoveOnce = fsm.Command(182, once(2, (*Plan).remove))

	// From feature level 7 on these take a node back out of a cluster whose groups have never had VotersMin voters, which the sender must check.
	DrainAdded  = fsm.Command(186, once(1, (*Plan).drainAdded))
	RemoveAdded = fsm.Command(187, once(2, (*Plan).removeAdded))

	// ReadEndings says which of them were made or refused.
	ReadEndings = fsm.Query(180, func(m *StateMachine, tickets *fsm.Tickets) (fsm.Endings, error) {
		return m.fence.Endings(*tickets), nil
	})
)

func once(kind uint8, edit func(*Plan, Node) error) func(*StateMachine, fsm.Stamp, *Change) (Plan, error) {
	return func(m *StateMachine, at fsm.Stamp, r *Change) (Plan, error) {
		err := m.fence.Once(at, fsm.Step{Ticket: r.Ticket, Subject: uint64(r.Request.ID), Kind: kind}, func() error {
			_, err := change(edit)(m, at, &r.Request)
			return err
		})
		return *m.plan, err
	}
}

// snapshot is the whole state. Below level 3 it is the plan alone.
type snapshot struct {
	plan  *Plan
	fence *fsm.Fence
}

func (s *snapshot) Code(c *codec.Coder) {
	s.plan.Code(c)
	if codec.Tail(c, !s.fence.Unused()) {
		s.fence.Code(c)
	}
}
