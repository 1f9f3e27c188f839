package ledger

import (
	"encoding/binary"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// What a member did on one torrent is kept in the archive alone, since a total for
// every such pair would make memory grow for good. Each key ends in one of the
// member's running totals, which makes it unique and shows whether the machine has
// reached it yet.

// recordActivity archives a usage's snatches and seeding time, which the tab already includes.
func (s *Shard) recordActivity(atMs int64, tab *tab, u *outbox.Usage) {
	for later := range s.snatchesIn(u) {
		snatch := Snatch{N: tab.snatches - later, InfoHash: u.InfoHash, AtMs: atMs}
		s.put(fsm.Key(snatchPrefix, uint64(u.Member), uint64(snatch.N)), &snatch)
		s.put(snatcherKey(u.InfoHash, u.Member, uint64(snatch.N)), &milliseconds{atMs})
	}
	if u.SeededMs > 0 && tab.SeededMs < math.MaxInt64 {
		s.key, s.stretch.ms = appendStretchKey(s.key[:0], u.Member, u.InfoHash, uint64(tab.SeededMs)), u.SeededMs
		s.put(s.key, &s.stretch)
	}
}

// snatchesInUsageMax bounds the work for one usage, above what a member can snatch of one torrent while its shard is down.
const snatchesInUsageMax = 1 << 16

// snatchesIn returns how many of a usage's snatches get a record. Below feature level 3 they share one.
func (s *Shard) snatchesIn(u *outbox.Usage) int64 {
	if !s.policy().Follows(model.EarnedSeedingTime) {
		return min(u.Snatches, 1)
	}
	return min(u.Snatches, snatchesInUsageMax)
}

func snatcherKey(hash model.InfoHash, member model.MemberID, n uint64) []byte {
	return fsm.AppendKey(append([]byte{snatcherPrefix}, hash[:]...), uint64(member), n)
}

func stretchKey(member model.MemberID, hash model.InfoHash, throughMs uint64) []byte {
	return appendStretchKey(nil, member, hash, throughMs)
}

func appendStretchKey(dst []byte, member model.MemberID, hash model.InfoHash, throughMs uint64) []byte {
	return fsm.AppendKey(append(fsm.AppendKey(append(dst, stretchPrefix), uint64(member)), hash[:]...), throughMs)
}

// lastPart returns the number that ends a key, and the rest of the key.
func lastPart(key []byte) (rest []byte, part uint64) {
	return key[:len(key)-8], binary.BigEndian.Uint64(key[len(key)-8:])
}

// milliseconds is an archive value whose key says the rest.
type milliseconds struct{ ms int64 }

func (m *milliseconds) Code(c *codec.Coder) {
	codec.Version(c, "activity", activityVersion)
	codec.Int(c, &m.ms)
}

const activityVersion = 1

// Snatch is a member's n'th completed download.
type Snatch struct {
	N        int64          `json:"n"`
	InfoHash model.InfoHash `json:"info_hash"`
	AtMs     int64          `json:"at"`
}

// Code implements codec.Value.
func (n *Snatch) Code(c *codec.Coder) {
	codec.Version(c, "snatch", activityVersion)
	codec.Int(c, &n.N)
	n.InfoHash.Code(c)
	codec.Int(c, &n.AtMs)
}

// SnatchesRequest asks for a member's snatches after the After'th.
type SnatchesRequest struct {
	Member model.MemberID
	After  uint64
}

// Code implements codec.Value.
func (r *SnatchesRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Uint(c, &r.After)
}

// SnatchList is Snatches' reply.
type SnatchList = codec.List[Snatch, *Snatch]

// Snatches pages through a member's completed downloads, oldest first.
var Snatches = fsm.Query(7, func(s *Shard, r *SnatchesRequest) (SnatchList, error) {
	var list SnatchList
	last := uint64(s.accounts.get(r.Member).Snatches)
	after, through := fsm.Key(snatchPrefix, uint64(r.Member), min(r.After, last)), fsm.Key(snatchPrefix, uint64(r.Member), last)
	err := fsm.Scan(s.archive, after, through, func(_ []byte, snatch *Snatch) bool {
		list = append(list, *snatch)
		return len(list) < PageRowsMax
	})
	return list, err
})

// SnatchersRequest asks who completed a torrent, among the members with ids above After.
type SnatchersRequest struct {
	InfoHash model.InfoHash
	After    model.MemberID
}

// Code implements codec.Value.
func (r *SnatchersRequest) Code(c *codec.Coder) {
	r.InfoHash.Code(c)
	r.After.Code(c)
}

// Snatcher is a member that completed a torrent, and when it first did.
type Snatcher struct {
	Member model.MemberID `json:"member"`
	AtMs   int64          `json:"at"`
}

// Code implements codec.Value.
func (n *Snatcher) Code(c *codec.Coder) {
	n.Member.Code(c)
	codec.Int(c, &n.AtMs)
}

// SnatcherList is Snatchers' reply.
type SnatcherList = codec.List[Snatcher, *Snatcher]

// Snatchers pages through this shard's members that completed a torrent, by id.
var Snatchers = fsm.Query(12, func(s *Shard, r *SnatchersRequest) (SnatcherList, error) {
	var list SnatcherList
	after, through := snatcherKey(r.InfoHash, r.After, math.MaxUint64), snatcherKey(r.InfoHash, math.MaxUint64, math.MaxUint64)
	err := fsm.Scan(s.archive, after, through, func(key []byte, at *milliseconds) bool {
		key, n := lastPart(key)
		_, id := lastPart(key)
		member := model.MemberID(id)
		if (len(list) == 0 || list[len(list)-1].Member != member) && n <= uint64(s.accounts.get(member).Snatches) {
			list = append(list, Snatcher{member, at.ms})
		}
		return len(list) < PageRowsMax
	})
	return list, err
})

// Stretch is some of a member's seeding time on one torrent.
type Stretch struct {
	InfoHash model.InfoHash
	// ThroughMs is the member's total on all torrents, this stretch included.
	ThroughMs uint64
	SeededMs  int64
}

// Code implements codec.Value.
func (t *Stretch) Code(c *codec.Coder) {
	t.InfoHash.Code(c)
	codec.Uint(c, &t.ThroughMs)
	codec.Int(c, &t.SeededMs)
}

// StretchesRequest asks for a member's stretches after a given one, up to the last of the torrent Through.
type StretchesRequest struct {
	Member  model.MemberID
	After   Stretch
	Through model.InfoHash
}

// Code implements codec.Value.
func (r *StretchesRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.After.Code(c)
	r.Through.Code(c)
}

// StretchList is Stretches' reply.
type StretchList = codec.List[Stretch, *Stretch]

// Stretches pages through a member's seeding time, by torrent and then oldest first.
var Stretches = fsm.Query(13, func(s *Shard, r *StretchesRequest) (StretchList, error) {
	var list StretchList
	reachedMs := uint64(s.accounts.get(r.Member).SeededMs)
	after, through := stretchKey(r.Member, r.After.InfoHash, r.After.ThroughMs), stretchKey(r.Member, r.Through, math.MaxUint64)
	err := fsm.Scan(s.archive, after, through, func(key []byte, seeded *milliseconds) bool {
		if key, throughMs := lastPart(key); throughMs <= reachedMs {
			list = append(list, Stretch{model.InfoHash(key[len(key)-len(r.Through):]), throughMs, seeded.ms})
		}
		return len(list) < PageRowsMax
	})
	return list, err
})
