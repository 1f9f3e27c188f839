package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

func (s *series) code(c *codec.Coder, nearMs int64, latest *Reading) {
	if s.count = codec.Len(c, s.count); s.count > recentMax {
		c.Fail("a record has too many runs")
		s.count = 0
	}
	summed, folded := !s.past.none(), s.oldest.atMs != 0
	if codec.Flags(c, &summed, &folded, &s.resets, &s.keyed, &s.mixed, &s.past.measured, &s.asked, &s.disturbed, &s.skipped, &s.carried, &s.tiers); summed {
		s.past.code(c, Pair{})
		codec.Int(c, &s.past.size)
	}
	codec.Near(c, &s.firstMs, nearMs)
	s.aside.code(c, Pair{})
	if folded {
		s.oldest.code(c, nearMs, latest)
	}
	for i := range s.known() {
		s.recent[i].code(c, nearMs, latest)
	}
	if s.pace.code(c, nearMs, latest); s.past.Up|s.past.Down < 0 {
		c.Fail("a sum of runs is impossible")
	}
}

func (p *heardRun) code(c *codec.Coder, nearMs int64, latest *Reading) {
	unsure, began := p.sure != p.counter, p.beganMs != 0
	codec.Flags(c, &unsure, &began, &p.stopped, &p.renamed, &p.fresh)
	codec.Near(c, &p.atMs, nearMs)
	codeTime(c, &p.beganMs, began, p.atMs)
	if p.counter.code(c, latest.counter()); unsure {
		p.counted.code(c, p.counter)
		p.sure.code(c, Pair{})
		p.held.code(c, Pair{})
		codec.Int(c, &p.heldMs)
	} else {
		p.counted, p.sure = p.counter, p.counter
	}
	codec.Near(c, &p.floor, p.sure.Up)
	codec.Near(c, &p.left, latest.Left)
	codec.Near(c, &p.wanted, p.left+p.counter.Down)
	codec.Uint(c, &p.url)
	count := slices.Index(p.names[:], name{})
	if count < 0 {
		count = namesMax
	}
	if count = codec.Len(c, count); count > namesMax || p.counted.Up|p.counted.Down|p.held.Up|p.held.Down|p.left < 0 || !p.counter.covers(p.counted) {
		c.Fail("a run is impossible")
		return
	}
	for i := range count {
		codeName(c, &p.names[i].key)
		codec.Uint(c, &p.names[i].way)
	}
}

func (p *pace) code(c *codec.Coder, nearMs int64, latest *Reading) {
	p.last.code(c, latest.counter())
	codec.Near(c, &p.lastMs, nearMs)
	codec.Int(c, &p.gapMs)
	for _, g := range [...]*gaps{&p.current, &p.earlier} {
		if codec.Int(c, &g.atMs); g.atMs != 0 {
			g.from.code(c, Pair{})
			g.to.code(c, Pair{})
		}
	}
}
