package proof

import (
	"bytes"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// beginning is all that tells apart the records which have heard only a start from zero. After a seedbox host's reboot most of a
// site's are such. They hold the same few values in their fact, run, leg and opening, so this takes a third of their bytes.
type beginning struct {
	atMs, left    int64
	endpoint, url uint16
	// key is the runs', or else Transmission's peer id. legKey is the series'.
	key, legKey uint32
	// who is the opening's, and start that of Transmission's turns.
	who, start                       uint16
	print                            []byte
	measured, tiered, unasked, opens bool
}

func (b *beginning) code(c *codec.Coder) {
	codec.Flags(c, &b.measured, &b.tiered, &b.unasked, &b.opens)
	codec.Int(c, &b.atMs)
	codec.Int(c, &b.left)
	way := uint32(b.endpoint)<<16 | uint32(b.url)
	codeName(c, &way)
	b.endpoint, b.url = uint16(way>>16), uint16(way)
	codeName(c, &b.key)
	codeName(c, &b.legKey)
	if b.opens {
		codec.Uint(c, &b.who)
	}
	if b.tiered {
		codec.Uint(c, &b.start)
	}
	codec.Borrowed(c, &b.print)
	if n := len(b.print); b.atMs <= 0 || b.atMs >= chainedMax || b.left < 0 || n != printBytesMax && n != printBytesMax-1 {
		c.Fail("a beginning is impossible")
	}
}

// expand fills r, which has only its name.
func (b *beginning) expand(r *Record) {
	r.stampMs, r.currentMs, r.home, r.latest = b.atMs, b.atMs, b.endpoint, Reading{Left: b.left, ChangedAtMs: b.atMs}
	r.seen, r.wide, r.idledMs, r.factCount = b.print, len(b.print) == printBytesMax, b.atMs, 1
	f, h := &r.facts[0], plain
	f.atMs, f.line, f.left, f.endpoint, f.url = b.atMs, b.atMs<<mintedBits, b.left, b.endpoint, b.url
	if b.opens {
		r.opening.sinceMs, r.opening.who = b.atMs, b.who
	}
	if b.tiered {
		h, f.id, f.rootMs, f.opened, r.ends.started = tiered, b.key, b.atMs, true, true
		r.ids = ids{heard: bitOf(b.key), last: b.key, sinceMs: b.atMs, fresh: true}
		if f.unstopped = b.start == 0; !f.unstopped { // it is of version 4 or later
			r.ids.turns = turns{endpoint: b.endpoint, lastMs: b.atMs, start: b.start}
		}
	} else {
		r.runs.startLeft, r.runs.keys = b.left, keys{key: b.key, sinceMs: b.atMs, endpoint: b.endpoint, url: b.url}
	}
	s, l := &r.series, &r.series.legs[0]
	s.count, s.keys[0], s.keyURLs[0] = 1, b.legKey, b.url
	if s.resets, s.past.measured, s.unasked, s.undated = b.measured, b.measured, b.unasked, b.unasked; !b.measured {
		s.size = b.left
	}
	l.left, l.startLeft, l.beganMs, l.atMs, l.key, l.lastKey = b.left, b.left, b.atMs, b.atMs, b.legKey, b.legKey
	l.url, l.places, l.started, l.apart, l.opened = b.url, f.place(h), true, true, true
}

// beginning returns r as one, if it loses nothing by that. The test is of their encodings, so it holds for any field that a Record gains.
// It uses the capacity of spare, which is empty.
func (r *Record) beginning(spare []byte) (b beginning, whole bool) {
	f, s := &r.facts[0], &r.series
	fresh := r.factCount == 1 && s.count == 1 && r.paid.none() && r.idled == 0 && len(r.seen) == r.printBytes()
	if !fresh || f.atMs != r.stampMs || f.atMs <= 0 || f.atMs >= chainedMax {
		return b, false
	}
	b = beginning{
		atMs: f.atMs, left: f.left, endpoint: f.endpoint, url: f.url, key: r.runs.keys.key | f.id, legKey: s.keys[0],
		who: r.opening.who, start: r.ids.turns.start, print: r.seen,
		measured: s.resets, tiered: f.id != 0, unasked: s.unasked, opens: r.opening.sinceMs != 0,
	}
	var expanded Record
	expanded.name = r.name
	b.expand(&expanded)
	own := r.appendSparsely(spare)
	return b, bytes.Equal(own, expanded.appendSparsely(own[len(own):]))
}

func (r *Record) appendSparsely(dst []byte) []byte {
	c := codec.Encoder(dst)
	c.SetSparse()
	r.Code(&c)
	return c.Buffer()
}

// flagBegun takes the place of a record's flags if a beginning follows.
const flagBegun uint16 = 1 << 8

// EncodeBriefly is Code for an encoder, under the rule model.BriefBeginnings.
func (r *Record) EncodeBriefly(c *codec.Coder) {
	const twoBeginningsBytes = 256
	c.Reserve(twoBeginningsBytes)
	b, whole := r.beginning(c.Buffer()[len(c.Buffer()):])
	if !whole {
		r.Code(c)
		return
	}
	codeName(c, &r.name)
	codec.Uint(c, new(flagBegun))
	b.code(c)
}
