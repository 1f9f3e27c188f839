package torrent

import (
	"hash/crc32"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Bucket stands for all torrents with one short hash. That bounds what is kept about refusals, which come when memory is short.
type Bucket uint16

// BucketOf returns a torrent's Bucket.
func BucketOf(hash model.InfoHash) Bucket { return Bucket(crc32.ChecksumIEEE(hash[:])) }

// Shortage is a period in which a node kept refusing new peers for lack of memory.
type Shortage struct {
	Period model.Period
	// Refused has their torrents. It may leave out those of the same period's earlier notes.
	Refused []Bucket
}

// Code implements codec.Value.
func (n *Shortage) Code(c *codec.Coder) {
	n.Period.Code(c)
	codec.SliceOf(c, &n.Refused, codec.Uint)
}

// NoteShortage is NoteOverload for the refused torrents alone. Any member can have a new peer refused, and must not so excuse the whole shard.
var NoteShortage = fsm.Command(163, func(s *Shard, at fsm.Stamp, note *Shortage) (codec.Empty, error) {
	noted := pastPart(note.Period, at)
	if noted.FromMs >= noted.ToMs {
		return codec.Empty{}, nil
	}
	known := &s.shortages
	if known.periods = s.recent(known.periods); len(known.periods) == 0 {
		known.refusedAtMs = map[Bucket]int64{}
	}
	known.periods = known.periods.with(noted)
	for _, bucket := range note.Refused {
		known.refusedAtMs[bucket] = max(known.refusedAtMs[bucket], noted.ToMs)
	}
	return codec.Empty{}, nil
}).Since(model.Level(model.NotedOverloads))

type shortages struct {
	periods     overloads
	refusedAtMs map[Bucket]int64 // most recently
}

func (s *shortages) Code(c *codec.Coder) {
	s.periods.Code(c)
	codec.Map(c, &s.refusedAtMs, codec.Uint, codec.Int)
}

// of returns the periods up to the last in which a torrent was refused. All of that one counts, since refused clients back off.
func (s *shortages) of(hash model.InfoHash) overloads {
	atMs := s.refusedAtMs[BucketOf(hash)]
	if later := slices.IndexFunc(s.periods, func(p model.Period) bool { return p.FromMs >= atMs }); later >= 0 {
		return s.periods[:later]
	}
	return s.periods
}
