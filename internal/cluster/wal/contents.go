package wal

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// role says what a record in the log is for.
type role uint8

const (
	roleChange    role = iota // the Host's own record
	roleCopy                  // a piece of a copy; the first has Clear set
	roleCopyFinal             // the last piece, which makes the copy the original
)

// place is where an item lies. Its entries are live from first on, up to the next place's first.
type place struct {
	first, segment           uint64
	offset, length, checksum uint32
}

// contents is a group's live records, and where they lie.
type contents struct {
	// held has the state, and those of the entries that are not released. Only find may take entries from it.
	held replica.Saved
	// The live entries are those from first on and before end. Both are zero if there are none.
	first, end   uint64
	places       []place
	bytes        int // of the places
	stateSegment uint64
}

type group struct {
	id fsm.Group
	contents
	copy *contents // unfinished, or nil
}

func (g *group) apply(it item, at place) {
	r := it.record
	if it.role == roleChange {
		g.fold(r, at)
		return
	}
	// When the log is read, a copy's first piece may be in a reused segment. The
	// entries that it held have then been discarded or copied again.
	if r.Clear || g.copy == nil {
		g.copy = new(contents)
	}
	g.copy.fold(r, at)
	g.held.State = r.State
	if it.role == roleCopyFinal {
		g.contents, g.copy = *g.copy, nil
	}
}

// fold does to the places what replica.Saved.Apply does to the entries.
func (c *contents) fold(r *replica.Record, at place) {
	c.held.Apply(r)
	c.stateSegment = at.segment
	if r.Clear {
		c.forgetEntries()
	}
	if len(r.Entries) > 0 {
		if at.first = r.Entries[0].GetIndex(); at.first <= c.first || at.first > c.end {
			c.forgetEntries()
			c.first = at.first
		}
		for last := len(c.places) - 1; last >= 0 && c.places[last].first >= at.first; last-- {
			c.bytes -= int(c.places[last].length)
			c.places = c.places[:last]
		}
		c.places, c.bytes, c.end = append(c.places, at), c.bytes+int(at.length), at.first+uint64(len(r.Entries))
	}
	if r.Compact > 0 {
		c.forgetThrough(r.Compact)
	}
	if r.Release > c.released() {
		c.held.Apply(&replica.Record{State: c.held.State, Compact: r.Release})
	}
}

func (c *contents) forgetEntries() { c.first, c.end, c.places, c.bytes = 0, 0, nil, 0 }

func (c *contents) forgetThrough(index uint64) {
	switch {
	case index+1 >= c.end:
		c.forgetEntries()
	case index >= c.first:
		c.first = index + 1
		gone := c.placeOf(c.first)
		for _, at := range c.places[:gone] {
			c.bytes -= int(at.length)
		}
		c.places = c.places[gone:]
	}
}

// released returns the entry up to which none is in memory.
func (c *contents) released() uint64 { return max(c.end, 1) - 1 - uint64(len(c.held.Entries)) }

// placeOf returns the position in places of a live entry's.
func (c *contents) placeOf(index uint64) int {
	i, found := slices.BinarySearchFunc(c.places, index, func(at place, index uint64) int { return cmp.Compare(at.first, index) })
	if found {
		return i
	}
	return i - 1
}

// lastIn returns the last live entry of a place.
func (c *contents) lastIn(i int) uint64 {
	if i+1 < len(c.places) {
		return c.places[i+1].first - 1
	}
	return c.end - 1
}

// oldestSegment returns the first that holds anything live.
func (c *contents) oldestSegment() uint64 {
	if len(c.places) > 0 {
		return c.places[0].segment
	}
	return c.stateSegment
}
