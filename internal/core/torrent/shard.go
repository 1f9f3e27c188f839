// Package torrent is the torrent shard: the replicated state machine that
// acknowledges announces, hands out peers and feeds the windows.
//
// An announce passes through four stages (announce.go). It is identified, counted (package proof), priced
// and recorded: listed, booked as a claim (package window) and queued for the member's ledger (package outbox).
// The files named *_level3.go and *_level1.go are frozen, and do the same for earlier feature levels.
//
// All that takes longer is driven by commands from the pipeline, and each of those
// does a bounded amount of work. ops.go lists the operations.
//
// # The stages
//
//   - identify finds the client's record by its peer id, or by its key for Transmission. It looks in the swarm and
//     then among the ended records on disk, and otherwise makes one within the member's quota.
//   - count has package proof find the bytes that are proven, and whether the announce is the client's newest. It
//     also finds the end of a download.
//   - price gives those bytes their multipliers. Bytes that are proven late keep those of the announce that
//     reported them. A spent token still covers what its download lacked, and so does a restored backup's
//     multiplier.
//   - record lists the peer, earns its seeding time, books its claims, queues its usage and tells the audits.
//
// A record holds no pointer. It has a fixed part for peer lists, and a string of bytes for counting and pricing. An
// idle seeder's takes about 100 bytes of a snapshot. The switch to feature level 4 converts
// each record once, and tracker ids from before it stay valid.
package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// OutageGapMs is the longest gap between stamps that is no outage. A change of
// leader takes less.
const OutageGapMs = 5000

// Shard is one torrent shard. It implements fsm.StateMachine.
//
// Each of its parts keeps its own invariants, and knows at most the frame. Shard's methods are the commands
// and queries, which join them.
type Shard struct {
	swarmStore
	archive   fsm.Archive
	fragments fsm.Assembler

	// What leaves for the ledger and the archive.
	outbox  outbox.Outbox
	leases  []lease
	history window.History

	// What outlasts a record or a swarm.
	retired     cold.Log
	agents      agentTable
	tombstones  tombstones
	dormant     map[model.InfoHash]totals // the torrents whose swarm has expired
	undivided   undividedQuota
	listBudgets listBudgets

	// What puts announces and imports in order with the directory's writes.
	lastUnlisting model.UnlistingNumber
	withdrawals   model.Unlistings // the erasures and deletions of one horizon
	imports       fsm.Fence
	fences        map[subject]fence
	spentTokens   spentTokens
	waits         waits

	// Download slots.
	endedDownloads endedDownloads
	reservations   []reservation // oldest first
	slotCensus     slotCensus

	// Witnesses.
	hosts       hostBook
	traffic     traffic
	pastStorms  pastStorms
	canaryFleet canary.Fleet
	overloads   overloads
	shortages   shortages

	// What a restore or a salvage leaves.
	backedUpPercents map[subject]model.Percent // of the downloads that were unfinished in the backup
	deferred         deferredCharges
	movingInAtMs     int64 // when the cluster was last known to be moving in
	peerlessMove     peerlessMove
	judged           judgments

	// parentsAnnounces is the part of announces from before the shard was split off.
	announces, parentsAnnounces int64
	// liveRequests has the latest of WitnessOnce.
	liveRequests fsm.RecentIDs
	// switchedAtMs is when the shard reached feature level 4, or zero if it began there.
	switchedAtMs int64
	doubts       []doubt // oldest first, at feature level 3

	// The rest follows from the above, and is no part of a snapshot.
	watched     []*swarm // those with an open session or audit
	trials      []listedTrial
	spares      map[model.MemberID]int   // towards SpareRecordsMax
	downloads   map[model.MemberID]int32 // the torrents on which each has a listed leecher
	canaryIndex map[model.InfoHash]int64 // no earlier than the last placement or sighting in each book
	listedPeers int64
	scratch     scratch
	earlier     level3Scratch
	largePage   largePage
	importing   bool // while peers are being imported, from feature level 3
	plainLists  bool // see AssumePlainLists
}

// frame says which shard a command is applied to, when, and under which rules. Only a command's stamp,
// SetPolicy and a split change it. Its methods are the rules that need no more than that and their arguments.
type frame struct {
	group  fsm.Group
	layout fsm.Layout // as of the last split that divided or made the shard
	policy model.Policy
	clock  window.Clock
}

// New returns an empty shard. policy is the cluster's founding one.
func New(group fsm.Group, layout fsm.Layout, policy model.Policy, archive fsm.Archive) *Shard {
	archive = rowKinds.Guard(archive)
	return &Shard{
		swarmStore: newSwarmStore(&frame{group: group, layout: layout, policy: policy}), archive: archive,
		outbox: outbox.New(group, layout), history: window.NewHistory(archive),
		dormant: map[model.InfoHash]totals{}, spares: map[model.MemberID]int{},
		downloads: map[model.MemberID]int32{}, fences: map[subject]fence{}, spentTokens: spentTokens{},
	}
}

// Apply implements fsm.StateMachine.
func (s *Shard) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	reply := s.applyCommand(at, command, wantReply)
	s.settle(0)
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
	return table.Apply(s, at, command, wantReply)
}

// AppliedLevel implements fsm.Leveled.
func (s *Shard) AppliedLevel() model.Level { return s.policy.FeatureLevel() }

// Query implements fsm.StateMachine.
func (s *Shard) Query(query []byte) []byte {
	s.packer.reading = true
	defer s.endQuery()
	return table.Query(s, query)
}

// BeginQuery implements fsm.LongQuerier.
func (s *Shard) BeginQuery(query []byte) func() []byte {
	s.packer.reading = true
	defer s.endQuery()
	return table.BeginQuery(s, query)
}

func (s *swarmStore) endQuery() {
	s.settle(0)
	s.packer.reading = false
}

func (s *Shard) advance(atMs int64, served bool) {
	switch gapMs := atMs - s.clock.NowMs; {
	case served || s.clock.NowMs == 0:
	case gapMs > OutageGapMs:
		s.outbox.AddOutage(s.clock.Skip(atMs))
	case gapMs > 0 && s.clock.AtBackup():
		s.clock.Skip(atMs) // however short the gap, another cluster may have served in it
	}
	s.clock.NowMs = max(s.clock.NowMs, atMs)
}

func (s *Shard) setPolicy(_ fsm.Stamp, policy *model.Policy) (codec.Empty, error) {
	if err := model.CheckPeriods(policy.WindowMs, policy.IntervalMs); err != nil {
		return codec.Empty{}, fsm.Refuse(fsm.Invalid, "%v", err)
	}
	if policy.Revision <= s.policy.Revision {
		return codec.Empty{}, nil
	}
	was := s.policy.Level
	s.policy = *policy
	s.policy.Level = max(was, policy.Level)
	if was < model.Level2 && s.policy.Has(model.Level2) {
		s.raiseToLevel2()
	}
	if was < model.Level3 && s.policy.Has(model.Level3) {
		s.noteEarlierSeeding()
	}
	if was < model.Level4 && s.policy.Has(model.Level4) {
		s.raiseToLevel4()
	}
	return codec.Empty{}, nil
}

// swarmOf is changing, but creates the swarm if need be.
func (s *Shard) swarmOf(hash model.InfoHash) *swarm {
	sw := s.changing(hash)
	if sw == nil {
		sw = s.touch(s.packer.newSwarm())
		sw.hash, sw.sweptAtMs, sw.firstAtMs = hash, s.clock.NowMs, s.clock.NowMs
		if past, ok := s.dormant[hash]; ok {
			sw.totals, sw.firstAtMs = past, 0 // it is anything but fresh
			delete(s.dormant, hash)
		}
		s.addSwarm(sw)
	}
	return sw
}
