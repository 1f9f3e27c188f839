package roster

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The operator asks for splits here, each shard's leader makes its own, and the roster's leader then places the new shards.
// Both commands only ever raise a number, so they may be repeated or come late. They are sent from feature level 4 on.

// ShardCount is a number of torrent shards.
type ShardCount int

// Code implements codec.Value.
func (n *ShardCount) Code(c *codec.Coder) {
	if codec.Int(c, n); *n < 0 || *n > fsm.ShardsMax {
		c.Fail("%d torrent shards", *n)
	}
}

// WantShards raises Plan.WantedShards.
var WantShards = fsm.Command(240, func(m *StateMachine, at fsm.Stamp, r *ShardsWanted) (codec.Empty, error) {
	const subject = 1 << 16 // no node's id
	return codec.Empty{}, m.fence.Once(at, fsm.Step{Ticket: r.Ticket, Subject: subject}, func() error {
		m.plan = m.plan.clone()
		m.plan.WantedShards = max(m.plan.WantedShards, r.Request)
		return nil
	})
})

// ShardsWanted is WantShards' request.
type ShardsWanted = fsm.Ticketed[ShardCount, *ShardCount]

// Sides are the two shards of a split.
type Sides struct{ Parent, Child fsm.Group }

// Code implements codec.Value.
func (s *Sides) Code(c *codec.Coder) {
	codec.Uint(c, &s.Parent)
	codec.Uint(c, &s.Child)
}

// PlaceChild plans a new shard where its parent is. Only the last one rebalances, so that no split waits for a move.
var PlaceChild = fsm.Command(241, func(m *StateMachine, _ fsm.Stamp, split *Sides) (codec.Empty, error) {
	if m.plan.Places(split.Child) {
		return codec.Empty{}, nil
	}
	next := m.plan.clone()
	next.Placement[split.Child] = slices.Clone(next.Placement[split.Parent])
	if split.Child.Index()+1 >= int(next.WantedShards) {
		next.Placement = place(next)
	}
	m.plan = next
	return codec.Empty{}, nil
})

// Places reports whether the plan has a group.
func (p *Plan) Places(group fsm.Group) bool { return len(p.Placement[group]) > 0 }
