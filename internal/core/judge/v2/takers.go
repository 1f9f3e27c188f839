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
	// latest holds each taker's last swarms in turn, newest first, so that torrents in turn count once each.
	latest []ruling.Key
	// level3 is set if the list was started by that level's rules.
	level3 bool
}

// latestMax returns how many swarms a taker remembers. Level 2 counts a swarm again after two others.
func (t *takers) latestMax() int {
	if t.level3 {
		return 64 // chosen: more torrents than two members trade at once
	}
	return 2
}

type taker struct {
	member model.MemberID
	units  int64
	swarms uint8
}

// latestOf returns how many of latest are a taker's.
func (t *takers) latestOf(v *taker) int { return min(int(v.swarms), t.latestMax()) }

// latestAt returns where those of the i'th taker lie.
func (t *takers) latestAt(i int) (from, to int) {
	for j := range i {
		from += t.latestOf(&t.list[j])
	}
	return from, from + t.latestOf(&t.list[i])
}

func (t *takers) Code(c *codec.Coder) {
	units := t.units
	if t.level3 {
		units = ^units // no amount is negative, so the sign names the format
	}
	codec.Int(c, &units)
	if c.Decoding() {
		t.units, t.level3 = max(units, ^units), units < 0
	}
	if n := codec.Len(c, len(t.list)); c.Decoding() {
		t.list, t.latest = codec.Make[taker](c, n), codec.Make[ruling.Key](c, 2*n)[:0]
	}
	for i, at := 0, 0; i < len(t.list) && c.Err() == nil; i++ {
		v := &t.list[i]
		codec.Uint(c, &v.member)
		codec.Int(c, &v.units)
		codec.Uint(c, &v.swarms)
		for range t.latestOf(v) {
			if c.Decoding() {
				t.latest = append(t.latest, 0)
			}
			codec.Uint(c, &t.latest[at])
			at++
		}
	}
}

func (t *takers) observe(f *evidence.Finding, policy *model.Policy) {
	if f.Claimed < takerUnitBytes {
		return
	}
	if level3 := policy.Follows(model.NamedBacking); level3 != t.level3 || t.overflows(f.Takers) && t.unitsOf(2) < t.units/2 {
		*t = takers{level3: level3}
	}
	if len(f.Takers) > 0 {
		t.list = append(make([]taker, 0, max(len(t.list), min(len(t.list)+len(f.Takers), evidence.TakersMax))), t.list...)
		t.latest = append(make([]ruling.Key, 0, len(t.latest)+len(f.Takers)), t.latest...)
	}
	t.units = model.Add(t.units, f.Claimed/takerUnitBytes)
	swarm := ruling.KeyOf(f.InfoHash, 0)
	for _, part := range f.Takers {
		i := t.taker(part.Member)
		known := &t.list[i]
		known.units = model.Add(known.units, within(part.Bytes, f.Claimed)/takerUnitBytes)
		from, to := t.latestAt(i)
		if slices.Contains(t.latest[from:to], swarm) {
			continue
		}
		if to-from == t.latestMax() {
			t.latest = slices.Delete(t.latest, to-1, to)
		}
		known.swarms, t.latest = min(known.swarms, 254)+1, slices.Insert(t.latest, from, swarm)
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

// taker finds or adds a downloader, in place, and returns its index. In a full list it replaces the one that took the least.
func (t *takers) taker(member model.MemberID) int {
	i := t.index(member)
	switch {
	case i >= 0:
	case len(t.list) < evidence.TakersMax:
		i, t.list = len(t.list), append(t.list, taker{member: member})
	default:
		i = t.index(slices.MinFunc(t.list, func(a, b taker) int { return cmp.Compare(a.units, b.units) }).member)
		from, to := t.latestAt(i)
		t.list[i], t.latest = taker{member: member}, slices.Delete(t.latest, from, to)
	}
	return i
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
