package torrent

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
)

// The shard that queues a member's reservations is its home. It also knows which shards can have the member's downloads,
// so that a new download counts only in those. A shard can have one unless all of these hold:
//
//   - It has sent a census that began after the member's limit took effect everywhere.
//   - That census does not name the member.
//   - No download of the member was expected there which that census may have missed.
//
// So the answer may name too many shards, and never too few.

// Home returns a member's home. All nodes agree on the founding shards, whatever splits they know.
func Home(layout fsm.Layout, member model.MemberID) fsm.Group {
	return fsm.NewGroup(fsm.KindTorrent, int(uint64(member)%uint64(layout.AfterSplits(0).TorrentShards)))
}

// expectedMax bounds the downloads that wait for one shard's next census. Past it the last census is dropped.
const expectedMax = 1 << 14

// MemberIDs is a list of members.
type MemberIDs = codec.List[model.MemberID, *model.MemberID]

// Census lists, in order, members that had a download in a shard.
type Census struct {
	Shard fsm.Group
	AtMs  int64 // that shard's
	// Epoch is one of the directory's whose limits had taken effect.
	Epoch uint64
	// AfterMs is a time of the home's from before it was taken.
	AfterMs int64
	Members MemberIDs
}

// Code implements codec.Value.
func (k *Census) Code(c *codec.Coder) {
	codec.Uint(c, &k.Shard)
	codec.Int(c, &k.AtMs)
	codec.Uint(c, &k.Epoch)
	codec.Int(c, &k.AfterMs)
	k.Members.Code(c)
}

// shardDownloads is what a home knows of one shard.
type shardDownloads struct {
	census Census // zero if there is none
	// expected says until when each member may begin a download there. Those up to forgottenMs are left out.
	expected    map[model.MemberID]int64
	forgottenMs int64
}

type slotCensus map[fsm.Group]shardDownloads

func (k *slotCensus) Code(c *codec.Coder) {
	codec.Map(c, (*map[fsm.Group]shardDownloads)(k), codec.Uint[fsm.Group], func(c *codec.Coder, d *shardDownloads) {
		d.census.Code(c)
		codec.Map(c, &d.expected, codec.Uint[model.MemberID], codec.Int[int64])
		codec.Int(c, &d.forgottenMs)
	})
}

func (k *slotCensus) set(shard fsm.Group, d shardDownloads) {
	if *k == nil {
		*k = slotCensus{}
	}
	(*k)[shard] = d
}

// TakeCensus lists every member that has a download, or has just had one.
var TakeCensus = fsm.LongQuery(223, func(s *Shard, _ *codec.Empty) func() Census {
	census := Census{Shard: s.frame.Group, AtMs: s.frame.Clock.NowMs, Members: slices.Collect(maps.Keys(s.registry.Downloads))}
	census.Members = slices.AppendSeq(census.Members, maps.Keys(s.registry.EndedDownloads))
	return func() Census {
		slices.Sort(census.Members)
		census.Members = slices.Compact(census.Members)
		return census
	}
}).Since(model.Level4)

// HomeTime is a home's time in milliseconds.
type HomeTime int64

// Code implements codec.Value.
func (t *HomeTime) Code(c *codec.Coder) { codec.Int(c, t) }

// ReadHomeTime comes before TakeCensus.
var ReadHomeTime = fsm.Query(225, func(s *Shard, _ *codec.Empty) (HomeTime, error) { return HomeTime(s.frame.Clock.NowMs), nil }).Since(model.Level4)

// NoteCensus gives a home its members' part of a census.
var NoteCensus = fsm.Command(223, func(s *Shard, _ fsm.Stamp, census *Census) (codec.Empty, error) {
	if d := s.slotCensus[census.Shard]; census.AtMs > d.census.AtMs && census.AfterMs >= d.forgottenMs {
		d.census, d.forgottenMs = *census, census.AfterMs
		maps.DeleteFunc(d.expected, func(_ model.MemberID, untilMs int64) bool { return untilMs <= d.forgottenMs })
		s.slotCensus.set(census.Shard, d)
	}
	return codec.Empty{}, nil
}).Since(model.Level4)

// Expected says that members may begin downloads in a shard within ReservationMs.
type Expected struct {
	Shard   fsm.Group
	Members MemberIDs
}

// Code implements codec.Value.
func (e *Expected) Code(c *codec.Coder) {
	codec.Uint(c, &e.Shard)
	e.Members.Code(c)
}

// ExpectDownloads must reach a limited member's home before it is listed as a leecher.
var ExpectDownloads = fsm.Command(224, func(s *Shard, _ fsm.Stamp, e *Expected) (codec.Empty, error) {
	d, untilMs := s.slotCensus[e.Shard], s.frame.Clock.NowMs+identity.ReservationMs
	if d.expected == nil {
		d.expected = map[model.MemberID]int64{}
	}
	for _, member := range e.Members {
		d.expected[member] = untilMs
	}
	if len(d.expected) > expectedMax {
		d = shardDownloads{forgottenMs: untilMs}
	}
	s.slotCensus.set(e.Shard, d)
	return codec.Empty{}, nil
}).Since(model.Level4)

// LimitedMember is a member, and an epoch from which it has had a limit.
type LimitedMember struct {
	Member model.MemberID
	Since  uint64
}

// Code implements codec.Value.
func (m *LimitedMember) Code(c *codec.Coder) {
	m.Member.Code(c)
	codec.Uint(c, &m.Since)
}

// Groups is a list of shards.
type Groups []fsm.Group

// Code implements codec.Value.
func (g *Groups) Code(c *codec.Coder) { codec.SliceOf(c, (*[]fsm.Group)(g), codec.Uint[fsm.Group]) }

// ShardsWithoutDownloads asks a member's home where it surely has none.
var ShardsWithoutDownloads = fsm.Query(224, func(s *Shard, m *LimitedMember) (without Groups, _ error) {
	for _, shard := range slices.Sorted(maps.Keys(s.slotCensus)) {
		d := s.slotCensus[shard]
		covered := d.census.AtMs != 0 && d.census.Epoch >= m.Since
		if _, named := slices.BinarySearch(d.census.Members, m.Member); covered && !named && d.expected[m.Member] == 0 {
			without = append(without, shard)
		}
	}
	return without, nil
}).Since(model.Level4)
