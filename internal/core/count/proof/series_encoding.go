package proof

import "github.com/lanternhold/lanternhold/internal/core/codec"

func (s *series) code(c *codec.Coder, nearMs int64) {
	if s.count = codec.Len(c, s.count); s.count > legsMax {
		c.Fail("a series has too many legs")
		s.count = 0
	}
	falls, rivalled := s.fall.sinceMs != 0, s.rival != 0
	codec.Flags(c, &falls, &rivalled, &s.rekeys, &s.resets, &s.unasked, &s.undated, &s.overlaps, &s.resends, &s.carries, &s.roams, &s.handedOn, &s.tookOver, &s.blind, &s.past.measured, &s.pace.disordered, &s.pace.steady)
	var signs int64
	for _, n := range [...]*int64{&s.past.Up, &s.past.Down, &s.past.size, &s.pastUp, &s.startedUp, &s.size, &s.onDisk, &s.pace.lastMs} {
		codec.Int(c, n)
		signs |= *n
	}
	for _, ms := range [...]*int64{&s.pace.periodMs, &s.pace.shortestMs, &s.pace.longestMs} {
		codec.Near(c, ms, s.pace.lastMs)
	}
	for i := range s.keys {
		if codec.Uint(c, &s.keys[i]); s.keys[i] != 0 && !s.roams {
			codec.Uint(c, &s.keyURLs[i])
		}
	}
	if rivalled {
		codec.Int(c, &s.rival)
	}
	if falls {
		s.fall.code(c, Pair{})
		codec.Near(c, &s.fall.sinceMs, nearMs)
	}
	for i := range s.known() {
		l := &s.legs[i]
		l.code(c, nearMs, s.keys[0])
		signs |= l.top.Up | l.top.Down | l.left | l.claim.Up | l.claim.Down | l.claim.left
	}
	if signs < 0 || s.count > 0 && !s.legs[0].apart {
		c.Fail("a series is impossible")
	}
}

func (l *leg) code(c *codec.Coder, nearMs int64, nearKey uint32) {
	claims, more := l.claim != claim{}, l.novel || l.refetches || l.timed || l.agreed || l.copied || l.claim.carried
	codec.Flags(c, &l.started, &l.stopped, &l.apart, &l.fresh, &l.aside, &l.gapped, &claims, &l.claim.early, &l.claim.keyed, &l.doubted, &l.dated, &l.fromZero, &l.awaited, &l.opened, &more)
	l.top.code(c, Pair{})
	codec.Int(c, &l.left)
	codec.Near(c, &l.atMs, nearMs)
	codec.Near(c, &l.beganMs, l.atMs)
	codeHash(c, &l.key, nearKey)
	codeHash(c, &l.lastKey, l.key)
	codec.Near(c, &l.startLeft, l.left)
	codec.Uint(c, &l.url)
	codec.Uint(c, &l.places)
	if more {
		codec.Flags(c, &l.novel, &l.refetches, &l.timed, &l.copied, &l.claim.carried, &l.claim.ends, &l.agreed)
	}
	if claims {
		l.claim.code(c, l.top)
		codec.Near(c, &l.claim.left, l.left)
		codec.Near(c, &l.claim.sinceMs, l.atMs)
		codec.Int(c, &l.claim.gapMs)
		codec.Uint(c, &l.claim.rises)
		codec.Uint(c, &l.claim.beats)
	}
}
