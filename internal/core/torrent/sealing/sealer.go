package sealing

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Sealer finalizes a shard's windows, and keeps what their inputs need beyond a swarm.
type Sealer struct {
	*frame.Frame
	swarms  *swarms.Store
	watch   *watch.Watch
	outbox  *outbox.Outbox
	archive fsm.Archive

	History   window.History
	leases    []lease
	overloads overloads
	shortages shortages

	// MovingInAtMs is when the cluster was last known to be moving in.
	MovingInAtMs int64
	judged       judgments

	scratch *scratch
}

// scratch is the memory that one command after another works in.
type scratch struct {
	draft  window.Draft
	chunks window.SkimmedChunks
}

// NewSealer returns an empty Sealer, which must be connected.
func NewSealer(archive fsm.Archive) Sealer {
	return Sealer{archive: archive, History: window.NewHistory(archive)}
}

// Connect gives it what it works with.
func (s *Sealer) Connect(store *swarms.Store, witnesses *watch.Watch, out *outbox.Outbox) {
	s.Frame, s.swarms, s.watch, s.outbox, s.scratch = store.Frame, store, witnesses, out, new(scratch)
}

// CodeLeases codes the holds on the outbox.
func (s *Sealer) CodeLeases(c *codec.Coder) { codec.Slice(c, &s.leases) }

// CodeRestored codes what a restore or a salvage leaves, from feature level 3.
func (s *Sealer) CodeRestored(c *codec.Coder) {
	codec.Slice(c, (*[]judgment)(&s.judged))
	codec.Int(c, &s.MovingInAtMs)
}

// Sections lists its state from feature level 4 on.
func (s *Sealer) Sections() []codec.Section {
	return []codec.Section{
		{Number: 32, Empty: len(s.overloads) == 0, Code: s.overloads.Code},
		{Number: 34, Empty: len(s.shortages.periods) == 0, Code: s.shortages.Code},
	}
}

// BeginChild is for the child of a split, whose earlier windows stay with its parent.
func (s *Sealer) BeginChild() {
	s.leases, s.History, s.shortages.refused = nil, window.History{BeganAtMs: s.Clock.NowMs}, maps.Clone(s.shortages.refused)
}

// KeepOwn drops what belongs to other shards' torrents, and changes nothing in place.
func (s *Sealer) KeepOwn() {
	s.judged = slices.DeleteFunc(slices.Clone(s.judged), func(j judgment) bool { return !s.Owns(j.Hash) })
}

// ExpireJudged forgets the findings of a salvage once their windows are past the horizon.
func (s *Sealer) ExpireJudged(horizonMs int64) { s.judged.expire(s.Frame, horizonMs) }

// IsHeld reports whether a backup holds the outbox.
func (s *Sealer) IsHeld() bool { return slices.ContainsFunc(s.leases, s.isInForce) }

// IsHeldBy reports whether the outbox is held under a lease.
func (s *Sealer) IsHeldBy(id uint64) bool {
	return slices.ContainsFunc(s.leases, func(l lease) bool { return l.ID == id && s.isInForce(l) })
}

// EndLeases is for the state in a backup.
func (s *Sealer) EndLeases() { s.leases = nil }
