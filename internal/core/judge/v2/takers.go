package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// takerUnitBytes is what amounts are counted in, to keep every member's record small.
const takerUnitBytes = 64 << 10

// takers holds to whom a member's claims went, as far as they went to few. It decides
// neither credit nor standing, and only feeds staff's list of closed circles.
//
// Most members upload to ever new downloaders. When their list is full it starts again,
// which also keeps a long ordinary past from hiding a circle.
type takers struct {
	// units is all that was claimed since the list started.
	units int64
	list  []taker
}

type taker struct {
	member model.MemberID
	units  int64
	swarms uint8
	// latest holds the last two swarms, so that two torrents in turn count as two.
	latest [2]ruling.Key
}

func (t *takers) Code(c *codec.Coder) {
	codec.Int(c, &t.units)
	codec.SliceOf(c, &t.list, func(c *codec.Coder, v *taker) {
		v.member.Code(c)
		codec.Int(c, &v.units)
		codec.Uint(c, &v.swarms)
		for i := range min(int(v.swarms), len(v.latest)) {
			codec.Uint(c, &v.latest[i])
		}
	})
}

func (t *takers) observe(f *evidence.Finding) {
	if f.Claimed < takerUnitBytes {
		return
	}
	t.list = slices.Clone(t.list)
	if t.overflows(f.Takers) && t.unitsOf(2) < t.units/2 {
		*t = takers{}
	}
	t.units = model.Add(t.units, f.Claimed/takerUnitBytes)
	swarm := ruling.KeyOf(f.InfoHash, 0)
	for _, part := range f.Takers {
		known := t.taker(part.Member)
		known.units = model.Add(known.units, within(part.Bytes, f.Claimed)/takerUnitBytes)
		if seen := known.latest[:min(int(known.swarms), len(known.latest))]; !slices.Contains(seen, swarm) {
			known.swarms, known.latest = min(known.swarms, 254)+1, [2]ruling.Key{swarm, known.latest[0]}
		}
	}
}

func (t *takers) index(member model.MemberID) int {
	return slices.IndexFunc(t.list, func(known taker) bool { return known.member == member })
}

// overflows reports whether the list lacks room for these downloaders.
func (t *takers) overflows(parts []evidence.Part) bool {
	length := len(t.list)
	for _, part := range parts {
		if t.index(part.Member) < 0 {
			length++
		}
	}
	return length > evidence.TakersMax
}

// taker finds or adds a downloader, in place. In a full list it replaces the one that took the least.
func (t *takers) taker(member model.MemberID) *taker {
	i := t.index(member)
	switch {
	case i >= 0:
	case len(t.list) < evidence.TakersMax:
		i, t.list = len(t.list), append(t.list, taker{member: member})
	default:
		i = slices.Index(t.list, slices.MinFunc(t.list, func(a, b taker) int { return cmp.Compare(a.units, b.units) }))
		t.list[i] = taker{member: member}
	}
	return &t.list[i]
}

// unitsOf sums what went to those who took in at least so many swarms.
func (t *takers) unitsOf(swarms uint8) (units int64) {
	for _, known := range t.list {
		if known.swarms >= swarms {
			units = model.Add(units, known.units)
		}
	}
	return units
}

// Circle returns to whom the member's recent claims went again and again.
func (r *Record) Circle() ruling.Circle {
	circle := ruling.Circle{Claimed: model.Scale(r.takers.units, takerUnitBytes, 1)}
	for _, known := range r.takers.list {
		if known.swarms >= ruling.CircleSwarmsMin {
			circle.Takers = append(circle.Takers, ruling.Taker{Member: known.member, Bytes: model.Scale(known.units, takerUnitBytes, 1), Swarms: known.swarms})
		}
	}
	return circle
}
