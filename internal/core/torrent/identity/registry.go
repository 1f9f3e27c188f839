package identity

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Registry keeps what a shard knows of clients beyond their records.
type Registry struct {
	*frame.Frame
	swarms *swarms.Store
	teller *account.Teller
	outbox *outbox.Outbox

	// What outlasts a record.
	Retired        cold.Log
	Agents         agentTable
	Tombstones     tombstones
	EndedDownloads endedDownloads
	undivided      undividedQuota

	// What puts announces and imports in order with the directory's writes.
	LastUnlisting model.UnlistingNumber
	Imports       fsm.Fence
	fences        map[frame.Subject]fence

	// SwitchedAtMs is when the shard reached feature level 4, or zero if it began there.
	SwitchedAtMs int64

	// The rest follows from the records, and is no part of a snapshot.
	Spares      map[model.MemberID]int   // towards SpareRecordsMax
	Downloads   map[model.MemberID]int32 // the torrents on which each has a listed leecher
	ListedPeers int64
	Encoded     []byte // in which a retired record is built
}

// NewRegistry returns an empty Registry, which must be connected.
func NewRegistry() Registry {
	return Registry{Spares: map[model.MemberID]int{}, Downloads: map[model.MemberID]int32{}, fences: map[frame.Subject]fence{}}
}

// Connect gives it what it works with.
func (s *Registry) Connect(store *swarms.Store, teller *account.Teller, out *outbox.Outbox) {
	s.Frame, s.swarms, s.teller, s.outbox = store.Frame, store, teller, out
}

// CodeEnded codes its state of feature level 2.
func (s *Registry) CodeEnded(c *codec.Coder) {
	s.LastUnlisting.Code(c)
	s.Retired.Code(c)
	s.Agents.Code(c)
	s.Tombstones.Code(c)
}

// CodeFences codes its state of feature level 3.
func (s *Registry) CodeFences(c *codec.Coder) {
	s.Imports.Code(c)
	codec.MapFunc(c, &s.fences, frame.Subject.Compare, func(c *codec.Coder, key *frame.Subject) { key.CodeSubject(c) }, func(c *codec.Coder, f *fence) { f.code(c) })
}

// Sections lists its state from feature level 4 on, but for what CodeQuota codes.
func (s *Registry) Sections() []codec.Section {
	return []codec.Section{
		{Number: 2, Empty: s.SwitchedAtMs == 0, Code: func(c *codec.Coder) { codec.Int(c, &s.SwitchedAtMs) }},
		{Number: 33, Empty: len(s.EndedDownloads) == 0, Code: s.EndedDownloads.Code},
	}
}

// CodeQuota codes what a split leaves of the quota.
func (s *Registry) CodeQuota(c *codec.Coder) {
	codec.Int(c, &s.undivided.shards)
	codec.Int(c, &s.undivided.atMs)
}

// WasSplit reports whether a split has divided or made the shard.
func (s *Registry) WasSplit() bool { return s.undivided.shards != 0 }

// ShareQuota gives the shard the quota of one among so many, for a horizon from a time.
func (s *Registry) ShareQuota(shards int, atMs int64) { s.undivided = undividedQuota{shards, atMs} }

// ExpireEnded drops the old tombstones, and up to so many pages of the cold log.
func (s *Registry) ExpireEnded(horizonMs int64, pages int) {
	s.Tombstones.trim(s.Clock.NowMs - tombstoneKeptMs)
	s.Retired.Expire(horizonMs, pages)
}

// BeginChild is for the child of a split, which has a copy of its parent's cold log.
func (s *Registry) BeginChild() {
	if s.Policy.Follows(model.EndedRecordsCountOnce) {
		s.Retired.Inherit()
	}
}

// KeepOwn blanks those of other shards' torrents, and changes nothing in place. Readers' cursors count tombstones, so each keeps its place.
func (s *Registry) KeepOwn() {
	s.Tombstones.Kept = slices.Clone(s.Tombstones.Kept)
	for i := range s.Tombstones.Kept {
		if stone := &s.Tombstones.Kept[i]; !s.Owns(stone.InfoHash) {
			stone.PeerState = PeerState{}
		}
	}
}

// ResetCounts comes before CountRecords has counted every swarm anew.
func (s *Registry) ResetCounts() {
	s.Spares, s.Downloads, s.ListedPeers = map[model.MemberID]int{}, map[model.MemberID]int32{}, 0
}
