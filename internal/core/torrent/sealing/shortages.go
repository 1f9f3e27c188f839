package sealing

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

// Refusals sums up those of one Bucket.
type Refusals struct {
	// Only is the member whose peers they all were, or zero if there were several.
	Only     model.MemberID
	LatestMs int64
}

func codeRefusals(c *codec.Coder, r *Refusals) {
	r.Only.Code(c)
	codec.Int(c, &r.LatestMs)
}

// With adds refusals of one member, or of several if that is zero.
func (r Refusals) With(member model.MemberID, atMs int64) Refusals {
	if r.LatestMs != 0 && r.Only != member {
		member = 0
	}
	return Refusals{Only: member, LatestMs: max(r.LatestMs, atMs)}
}

// Shortage is a period in which a node kept refusing new peers for lack of memory.
type Shortage struct {
	Period model.Period
	// Refused has their torrents, each with its Refusals.Only. It may leave out those of the same period's earlier notes.
	Refused map[Bucket]model.MemberID
}

// Code implements codec.Value.
func (n *Shortage) Code(c *codec.Coder) {
	n.Period.Code(c)
	codec.Map(c, &n.Refused, codec.Uint, codec.Uint)
}

// NoteShortage implements the operation of that name.
func (s *Sealer) NoteShortage(at fsm.Stamp, note *Shortage) (codec.Empty, error) {
	noted := pastPart(note.Period, at)
	if noted.FromMs >= noted.ToMs {
		return codec.Empty{}, nil
	}
	known := &s.shortages
	if known.periods = s.recent(known.periods); len(known.periods) == 0 {
		known.refused = map[Bucket]Refusals{}
	}
	known.periods = known.periods.with(noted)
	for bucket, member := range note.Refused {
		known.refused[bucket] = known.refused[bucket].With(member, noted.ToMs)
	}
	return codec.Empty{}, nil
}

type shortages struct {
	periods overloads
	refused map[Bucket]Refusals
}

func (s *shortages) Code(c *codec.Coder) {
	s.periods.Code(c)
	codec.Map(c, &s.refused, codec.Uint, codeRefusals)
}

// through returns the periods up to that of a torrent's last refusal. All of that one counts, since refused clients back off.
func (s *shortages) through(latestMs int64) overloads {
	if later := slices.IndexFunc(s.periods, func(p model.Period) bool { return p.FromMs >= latestMs }); later >= 0 {
		return s.periods[:later]
	}
	return s.periods
}
