package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// turns tells when a deaf Transmission's tier may have overtaken a request that still follows redirects.
//
// By the axiom Turns, a tier waits for one reply at a time. But version 4 sends each request over both address
// families and goes on at the first reply, and an edit of the passkey makes a new tier with the old one's name.
type turns struct {
	// The last request came from endpoint at lastMs, and the last from any other at otherMs.
	endpoint        uint16
	lastMs, otherMs int64
	// start is a fingerprint of the last request if that may be a started whose other copy is yet to come, or else zero.
	start uint16
	// startMs is the arrival of the last such request whose copy did not come at once, and endedMs that of the last before a stopped.
	startMs, endedMs int64
}

func (t *turns) note(q *request) {
	var start uint16
	if q.starts() {
		start = uint16(model.Mix(uint64(q.counter.Up)+model.Mix(uint64(q.counter.Down)+model.Mix(uint64(q.id)<<16|uint64(q.url))))) | 1
	}
	atOnce := q.endpoint != t.endpoint && q.atMs-t.lastMs < atOnceMs
	mayBeLate := t.endedMs >= max(1, t.lastMs-patienceMs) // the last request itself
	switch {
	case t.start == 0:
	case start == t.start && atOnce && !mayBeLate:
		start = 0
	default:
		t.startMs = t.lastMs
	}
	if q.stopped {
		t.endedMs = t.startMs
	}
	t.start, t.endpoint, t.lastMs, t.otherMs = start, q.endpoint, q.atMs, t.elsewhereMs(q)
}

func (t *turns) elsewhereMs(q *request) int64 {
	if q.endpoint == t.endpoint {
		return t.otherMs
	}
	return t.lastMs
}

// mayOvertake reports whether q, which was read after a time, may have arrived after a later request of its line.
func (t *turns) mayOvertake(q *request, readAfterMs int64) bool {
	return q.refused || t.elsewhereMs(q) >= max(1, readAfterMs)
}

// mayOvertakeStart reports whether the start q, which was read after a time, may be of the run that end has ended.
func (t *turns) mayOvertakeStart(q *request, end *fact, readAfterMs int64) bool {
	mayPrecede := end.atMs >= readAfterMs && (q.refused || t.endedMs >= readAfterMs)
	return mayPrecede && t.mayOvertake(q, readAfterMs)
}

func (t *turns) code(c *codec.Coder, nearMs int64) {
	codec.Uint(c, &t.endpoint)
	codec.Uint(c, &t.start)
	for _, atMs := range [...]*int64{&t.lastMs, &t.otherMs, &t.startMs, &t.endedMs} {
		codec.Near(c, atMs, nearMs)
	}
}
