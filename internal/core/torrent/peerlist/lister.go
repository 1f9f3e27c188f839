package peerlist

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Lister builds a shard's replies, and keeps its members' budgets for lists.
type Lister struct {
	*frame.Frame
	listBudgets listBudgets
	scratch     scratch
}

// Connect gives it what it works with.
func (s *Lister) Connect(f *frame.Frame) { s.Frame = f }

// Sections lists its state.
func (s *Lister) Sections() []codec.Section {
	s.listBudgets.purge()
	return []codec.Section{{Number: 57, Empty: len(s.listBudgets.fullAtMs) == 0, Code: s.listBudgets.Code}}
}

// ExpireBudgets forgets those that are full again.
func (s *Lister) ExpireBudgets() { s.listBudgets.expire(s.Clock.NowMs) }

// BeginChild is for the child of a split, which begins with a copy of its parent's budgets.
func (s *Lister) BeginChild() { s.listBudgets.fullAtMs = maps.Clone(s.listBudgets.fullAtMs) }

// Sample draws the indexes of up to want listed peers, as for a stranger.
func Sample(sw *swarms.Swarm, want int, random *Draws) (records []int32) {
	var t scratch
	t.pick(sw, &swarms.Peer{Role: swarms.RoleGone}, want, random)
	for _, c := range t.picks {
		records = append(records, c.Record)
	}
	return records
}
