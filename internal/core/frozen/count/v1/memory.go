package v1

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
)

// Memory holds what does not fit in the Records of one shard. Its zero value is
// empty. Its indexes never reach an encoding or a result.
type Memory struct {
	blocks blockStore
	wide   pool[Record]
	rare   pool[rare]
}

// rare is the state that few peers have.
type rare struct {
	eras    []era     // oldest first
	filters []*filter // oldest first
	gaps    *sequence.Gaps
}

func (r *rare) empty() bool { return len(r.eras) == 0 && len(r.filters) == 0 && r.gaps == nil }

func (m *Memory) rareOf(r *Record) *rare {
	if r.rare == 0 {
		r.rare = m.rare.take()
	}
	return m.rare.at(r.rare)
}

func (m *Memory) trimRare(r *Record) {
	if r.rare != 0 && m.rare.at(r.rare).empty() {
		m.rare.give(r.rare)
		r.rare = 0
	}
}

// Expire forgets what p learnt before cutoffMs.
func (m *Memory) Expire(p *Packed, cutoffMs int64) {
	if !p.holdsMemory() {
		return
	}
	r := m.Unpack(p)
	blocks, rare := r.seen.blocks, r.rare
	m.expire(&r, cutoffMs)
	if r.seen.blocks != blocks || r.rare != rare {
		m.Pack(p, &r)
	}
}

func (m *Memory) expire(r *Record, cutoffMs int64) {
	link := &r.seen.blocks
	for *link != 0 && m.blocks.at(*link).writtenAtMs() >= cutoffMs {
		link = m.blocks.at(*link).older()
	}
	m.blocks.drop(link)
	if r.rare != 0 {
		rare := m.rare.at(r.rare)
		rare.eras = slices.DeleteFunc(rare.eras, func(e era) bool { return e.endedAtMs < cutoffMs })
		rare.filters = slices.DeleteFunc(rare.filters, func(f *filter) bool { return f.writtenAtMs < cutoffMs })
		m.trimRare(r)
	}
}

// Release frees all that p holds, and leaves it zero.
func (m *Memory) Release(p *Packed) {
	r := m.Unpack(p)
	m.Pack(p, &Record{})
	m.blocks.drop(&r.seen.blocks)
	if r.rare != 0 {
		m.rare.give(r.rare)
	}
}

// CodeRecord codes p with all that it holds in m. Decoding needs a zero p.
func (m *Memory) CodeRecord(c *codec.Coder, p *Packed) {
	r := m.Unpack(p)
	m.code(c, &r)
	if c.Decoding() {
		m.Pack(p, &r)
	}
}

func (m *Memory) code(c *codec.Coder, r *Record) {
	r.code(c)
	codec.Int(c, &r.left)
	codec.Uint(c, &r.seq)
	codec.Uint(c, &r.corrupt)
	words := [...]uint32{r.firstKey, r.lastKey, uint32(r.seen.ceiling), r.seen.recent[0], r.seen.recent[1]}
	codeWords(c, words[:])
	if c.Decoding() {
		r.firstKey, r.lastKey, r.seen.ceiling, r.seen.recent = words[0], words[1], rough(words[2]), [recentPrints]uint32(words[3:])
	}
	m.blocks.code(c, &r.seen.blocks)

	hasRare := r.rare != 0 && !m.rare.at(r.rare).empty()
	codec.Bool(c, &hasRare)
	if hasRare {
		rare := m.rareOf(r)
		codec.Slice(c, &rare.eras)
		codec.SliceOf(c, &rare.filters, func(c *codec.Coder, f **filter) {
			if c.Decoding() {
				*f = new(filter)
			}
			(*f).Code(c)
		})
		codec.Optional(c, &rare.gaps)
	}
}
