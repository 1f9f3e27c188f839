// Package torrent is the torrent shard: the replicated state machine that
// acknowledges announces, hands out peers and feeds the windows.
//
// An announce passes through four stages (announce.go). It is identified, counted (package proof), priced
// and recorded: listed, booked as a claim (package window) and queued for the member's ledger (package outbox).
// The usual one has a short path through the first three (account.Usual). The files named after a feature level do the same for that and earlier ones.
//
// All that takes longer is driven by commands from the pipeline, and each of those
// does a bounded amount of work. ops.go lists the operations.
//
// # The parts
//
// Each is a package below this one, with its own state. None imports this one, which joins them.
//
//   - swarms holds the swarms and their records, and alone knows how they lie in memory.
//   - identity finds a client's record, and lists, retires and forgets it.
//   - account counts and prices one client's bytes.
//   - peerlist builds the reply.
//   - watch has the witnesses' sessions, audits and canaries.
//   - sealing finalizes windows, and delivers the outbox.
//
// They share a frame, which has the shard's policy and clock.
package torrent

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/sealing"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
)

// OutageGapMs is the longest gap between stamps that is no outage. A change of
// leader takes less.
const OutageGapMs = 5000

// Shard is one torrent shard. It implements fsm.StateMachine.
//
// Each of its parts owns its state and keeps its own invariants. Shard's methods are the commands and queries that join them.
type Shard struct {
	frame    frame.Frame
	swarms   swarms.Store
	teller   account.Teller
	registry identity.Registry
	lister   peerlist.Lister
	watch    watch.Watch
	sealer   sealing.Sealer
	outbox   outbox.Outbox

	archive      fsm.Archive
	fragments    fsm.Assembler
	withdrawals  model.Unlistings // the erasures and deletions of one horizon
	waits        waits
	claimants    claimants
	peerlessMove peerlessMove
	// parentsAnnounces is the part of the announces from before the shard was split off.
	parentsAnnounces int64
	doubts           []doubt // oldest first, at feature level 3

	// Download slots.
	reservations []reservation // oldest first
	slotCensus   slotCensus

	// The rest is no part of a snapshot.
	passage    passage
	earlier    level3Scratch
	splitReply []byte
	keptHalf   *fsm.Half
	largePage  largePage
}

// New returns an empty shard. policy is the cluster's founding one.
func New(group fsm.Group, layout fsm.Layout, policy model.Policy, archive fsm.Archive) *Shard {
	archive = rowKinds.Guard(archive)
	s := &Shard{
		frame: frame.Frame{Group: group, Layout: layout, Policy: policy}, archive: archive, outbox: outbox.New(group, layout),
		swarms: swarms.NewStore(&policy, archive), teller: account.NewTeller(), registry: identity.NewRegistry(), sealer: sealing.NewSealer(archive),
	}
	s.connect()
	return s
}

// Apply implements fsm.StateMachine.
func (s *Shard) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	reply := s.applyCommand(at, command, wantReply)
	s.swarms.Settle(0)
	return reply
}

func (s *Shard) applyCommand(at fsm.Stamp, command []byte, wantReply bool) []byte {
	if len(command) > 0 && command[0] == announceCode {
		s.advance(at.AtMs, false)
		return s.applyAnnounce(command[1:], 0, wantReply)
	}
	command, reply := s.fragments.Add(s, at, command)
	if reply != nil {
		return reply
	}
	if len(command) > 0 && command[0] != tickCode {
		s.advance(at.AtMs, false)
	}
	if reply = table.Apply(s, at, command, wantReply); s.splitReply != nil && wantReply {
		reply = s.splitReply
	}
	s.splitReply = nil
	return reply
}

// AppliedLevel implements fsm.Leveled.
func (s *Shard) AppliedLevel() model.Level { return s.frame.Policy.FeatureLevel() }

// Query implements fsm.StateMachine.
func (s *Shard) Query(query []byte) []byte {
	s.swarms.BeginQuery()
	defer s.swarms.EndQuery()
	return table.Query(s, query)
}

// BeginQuery implements fsm.LongQuerier.
func (s *Shard) BeginQuery(query []byte) func() []byte {
	s.swarms.BeginQuery()
	defer s.swarms.EndQuery()
	return table.BeginQuery(s, query)
}

func (s *Shard) advance(atMs int64, served bool) {
	switch gapMs := atMs - s.frame.Clock.NowMs; {
	case served || s.frame.Clock.NowMs == 0:
	case gapMs > OutageGapMs:
		s.outbox.AddOutage(s.frame.Clock.Skip(atMs))
	case gapMs > 0 && s.frame.Clock.AtBackup():
		s.frame.Clock.Skip(atMs) // however short the gap, another cluster may have served in it
	}
	s.frame.Clock.NowMs = max(s.frame.Clock.NowMs, atMs)
}

func (s *Shard) setPolicy(_ fsm.Stamp, policy *model.Policy) (codec.Empty, error) {
	if err := model.CheckPeriods(policy.WindowMs, policy.IntervalMs); err != nil {
		return codec.Empty{}, fsm.Refuse(fsm.Invalid, "%v", err)
	}
	if policy.Revision <= s.frame.Policy.Revision {
		return codec.Empty{}, nil
	}
	was := s.frame.Policy.Level
	s.frame.Policy = *policy
	s.frame.Policy.Level = max(was, policy.Level)
	if was < model.Level2 && s.frame.Policy.Has(model.Level2) {
		s.raiseToLevel2()
	}
	if was < model.Level3 && s.frame.Policy.Has(model.Level3) {
		s.noteEarlierSeeding()
	}
	if was < model.Level4 && s.frame.Policy.Has(model.Level4) {
		s.raiseToLevel4()
	}
	return codec.Empty{}, nil
}

// connect gives each part what it works with. It must follow every copy of a Shard.
func (s *Shard) connect() {
	s.swarms.Connect(&s.frame)
	s.teller.Connect(&s.frame, &s.outbox)
	s.registry.Connect(&s.swarms, &s.teller, &s.outbox)
	s.lister.Connect(&s.frame)
	s.watch.Connect(&s.swarms)
	s.sealer.Connect(&s.swarms, &s.watch, &s.outbox)
}

// LazySnapshot implements fsm.LazySnapshotter.
func (s *Shard) LazySnapshot() iter.Seq[[]byte] { return s.swarms.LazySnapshot(s.codeHead) }

// Preview implements fsm.Previewer.
func (s *Shard) Preview(commands [][]byte) int64 { return s.swarms.Preview(commands, announceCode) }

// UsePages implements fsm.Paged.
func (s *Shard) UsePages(pages fsm.Pages) { s.registry.Retired.Pages = pages }
