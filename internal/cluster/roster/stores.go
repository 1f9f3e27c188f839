package roster

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// formerStoresMax is how many of a node's earlier data directories are remembered.
const formerStoresMax = 8

// Stores names a node's data directories by their ids. When two processes claim to
// be the node, every other node chooses between them by it.
type Stores struct {
	Current uint64
	// Former lists those that it has replaced, the latest first.
	Former []uint64
}

// Code implements codec.Value.
func (s *Stores) Code(c *codec.Coder) {
	codec.Uint(c, &s.Current)
	codec.SliceOf(c, &s.Former, codec.Uint[uint64])
}

// StorePin says which data directory a node runs on.
type StorePin struct {
	Node  NodeID
	Store uint64
}

// Code implements codec.Value.
func (p *StorePin) Code(c *codec.Coder) {
	codec.Uint(c, &p.Node)
	codec.Uint(c, &p.Store)
}

// PinStore records a node's current data directory. The roster's leader sends
// it, from feature level 2 on.
var PinStore = fsm.Command(5, func(m *StateMachine, _ fsm.Stamp, pin *StorePin) (codec.Empty, error) {
	last := m.plan.Stores[pin.Node]
	if _, known := m.plan.Node(pin.Node); !known || last.Current == pin.Store {
		return codec.Empty{}, nil
	}
	former := slices.DeleteFunc(append([]uint64{last.Current}, last.Former...), func(store uint64) bool {
		return store == 0 || store == pin.Store
	})
	m.plan = m.plan.clone()
	if m.plan.Stores == nil {
		m.plan.Stores = map[NodeID]Stores{}
	}
	m.plan.Stores[pin.Node] = Stores{Current: pin.Store, Former: former[:min(len(former), formerStoresMax)]}
	return codec.Empty{}, nil
})
