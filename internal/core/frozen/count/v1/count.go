// Package v1 is the counter of feature level 1. It is frozen, because replicas of the
// earlier releases apply the same log until the switch. It turns a peer's cumulative counters into bytes counted exactly
// once, whatever is retried, replayed or reordered on the way.
//
// A run is the span over which a client's counters grow from zero. Within a run
// only a rise of the high-water mark counts, so repeats are harmless. The hard
// part is to tell when a new run began:
//
//   - With seq the announces can be put back in order (sequence.go).
//   - A started at zero under a key never seen before opens a run (keys.go).
//   - Otherwise it takes a started and then a never-seen announce that agrees
//     with it (run.go), which needs a memory of earlier announces (seen.go).
//
// Counting too much invents guilt, so every doubt resolves downward.
package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Record is what counting remembers of one peer. It holds no pointer: what does
// not fit lies in a Memory. Between announces it is Packed.
type Record struct {
	run
	left     int64  // as of the newest announce
	seq      uint64 // the highest so far
	firstKey uint32 // the key that the current era began with
	lastKey  uint32
	corrupt  rough // the run's mark
	seen     seen
	rare     uint32 // index in Memory.rare, or zero
}

// Marks returns the highest counters of the current run.
func (r *Record) Marks() (uploaded, downloaded int64) { return r.uploaded, r.downloaded }

// ChangedAtMs returns when the counters last rose, stopped or restarted.
func (r *Record) ChangedAtMs() int64 { return r.changedAtMs }

// Left returns what the peer last said that it lacks.
func (r *Record) Left() int64 { return r.left }

// Adopts reports whether an announce under an unknown peer id may be this
// peer's: Transmission changes its id before it sends stopped.
func (r *Record) Adopts(a *model.Announce) bool {
	key := shortKey(a.Key)
	return a.Event != model.EventStarted && a.Seq == 0 && key != 0 && (key == r.lastKey || key == r.firstKey)
}

// Age says where an announce stands among those of its peer.
type Age uint8

// The ages.
const (
	// Stale announces were overtaken, and say nothing of the peer's present.
	Stale Age = iota
	// Ambiguous ones may be replays, or the start of a run not yet confirmed.
	Ambiguous
	// Repeated ones match the marks: an idle peer, or a copy of the newest.
	Repeated
	// Newest ones were never seen before, and follow all that were.
	Newest
)

// Outcome is what one announce adds.
type Outcome struct {
	Uploaded   int64
	Downloaded int64
	Corrupt    int64
	Age        Age
	// AfterReset marks the first rise of a run whose beginning was inferred.
	AfterReset bool
}

// Time is when an announce arrived, and how late a request can be.
type Time struct {
	NowMs int64
	// GraceMs is the longest that a request may take to arrive for the first time.
	GraceMs int64
}

// Base returns the record of a peer whose first announce is a. That announce
// counts nothing, since its counters may be lifetime totals.
func Base(a *model.Announce, nowMs int64) Record {
	key := shortKey(a.Key)
	r := Record{
		run:  run{uploaded: a.Uploaded, downloaded: a.Downloaded, leftAtStart: roughly(a.Left), changedAtMs: nowMs},
		left: a.Left, seq: a.Seq, firstKey: key, lastKey: key, corrupt: roughly(a.Corrupt),
		seen: seen{ceiling: roughly(volume(a)), recent: [recentPrints]uint32{fingerprint(a, 0)}},
	}
	if a.Event == model.EventStopped {
		r.state = stateStopped
	}
	return r
}

// Observe counts a later announce of r's peer.
func (m *Memory) Observe(r *Record, a *model.Announce, at Time) Outcome {
	var out Outcome
	runs := r.runs
	if a.Seq != 0 {
		out = m.observeNumbered(r, a, at.NowMs)
	} else {
		out = m.observeUnnumbered(r, a, at)
	}
	if r.runs != runs {
		r.corrupt = 0
	}
	if out.Age == Newest {
		r.left = a.Left
		if corrupt := roughly(a.Corrupt); corrupt > r.corrupt {
			out.Corrupt, r.corrupt = corrupt.amount()-r.corrupt.amount(), corrupt
		}
	}
	return out
}

func (m *Memory) observeUnnumbered(r *Record, a *model.Announce, at Time) Outcome {
	if r.rare != 0 {
		m.rare.at(r.rare).gaps = nil // the marks are about to move without them
	}
	if key := shortKey(a.Key); key != r.firstKey && key != 0 {
		if out, done := m.observeOtherKey(r, a, key, at); done {
			return out
		}
	}
	dup := m.remember(r, fingerprint(a, r.salt(a, r.firstKey)), volume(a), at.NowMs)
	if !dup && m.mayBeStraggler(r, a, at) {
		return Outcome{Age: Stale}
	}
	left := r.left
	if a.Key != 0 && !dup {
		r.lastKey = shortKey(a.Key)
	}
	downloaded := r.downloaded
	runs := r.runs
	out := r.observe(a, dup, at)
	if out.Age == Newest && r.runs == runs && a.Downloaded < downloaded && a.Left > left {
		out.Age = Stale // overtaken, though by too little to look like a reset
	}
	return out
}

func shortKey(key uint64) uint32 {
	if key == 0 {
		return 0
	}
	return max(1, uint32(model.Mix(key)))
}

func startsAtZero(a *model.Announce) bool {
	return a.Event == model.EventStarted && a.Uploaded == 0 && a.Downloaded == 0
}
