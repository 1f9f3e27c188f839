package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// erasMax bounds the restarts that one peer can prove by key within the horizon.
// Further ones are left to the rule in run.go.
const erasMax = 64

// An era lasts from one restart proved by a new key to the next. Stragglers
// that carry a past era's key are counted against that era's marks.
//
// Some clients change key every few minutes. Remembering each would cost idle
// seeders memory, so an era keeps only its first and last; replays under the
// others are caught by their fingerprints.
type era struct {
	run
	firstKey  uint32
	lastKey   uint32
	endedAtMs int64
	// twinFromMs, unless zero, is when this era's key stops counting. An era that
	// ended empty and at once may be no restart, but one client that uses a key for
	// each of its addresses, and whose counters would then count twice.
	twinFromMs int64
}

func (e *era) Code(c *codec.Coder) {
	e.code(c)
	codec.Uint(c, &e.firstKey)
	codec.Uint(c, &e.lastKey)
	codec.Int(c, &e.endedAtMs)
	codec.Int(c, &e.twinFromMs)
}

// salt sets apart the fingerprints made under the key that opened an era: they
// cannot be replays of another era, even if the counters are the same.
func (r *run) salt(a *model.Announce, firstKey uint32) uint32 {
	if r.flags&flagKeyed != 0 && shortKey(a.Key) == firstKey {
		return firstKey
	}
	return 0
}

func (m *Memory) eras(r *Record) []era {
	if r.rare == 0 {
		return nil
	}
	return m.rare.at(r.rare).eras
}

// observeOtherKey handles an announce whose key did not open the current era.
// It returns false if the announce belongs to the current era all the same.
func (m *Memory) observeOtherKey(r *Record, a *model.Announce, key uint32, at Time) (Outcome, bool) {
	eras := m.eras(r)
	for i := range eras {
		if past := &eras[i]; key == past.firstKey || key == past.lastKey {
			if past.twinFromMs != 0 && at.NowMs > past.twinFromMs {
				past.endedAtMs = at.NowMs
				return Outcome{Age: Ambiguous}, true
			}
			dup := m.remember(r, fingerprint(a, past.salt(a, past.firstKey)), volume(a), at.NowMs)
			out := past.observe(a, dup, at)
			if !dup {
				past.endedAtMs = at.NowMs // its fingerprints need their salt for a whole horizon
			}
			out.Age = Stale
			return out, true
		}
	}
	if !startsAtZero(a) {
		r.flags |= flagRotates
		return Outcome{}, false
	}
	if replay := m.remember(r, keyPrint(key), 0, at.NowMs); replay || key == r.lastKey || len(eras) == erasMax {
		return Outcome{}, false
	}
	ended := era{run: r.run, firstKey: r.firstKey, lastKey: r.lastKey, endedAtMs: at.NowMs}
	if r.uploaded|r.downloaded == 0 && at.NowMs-r.changedAtMs <= at.GraceMs {
		ended.twinFromMs = at.NowMs + at.GraceMs
	}
	rare := m.rareOf(r)
	rare.eras = append(rare.eras, ended)
	r.open(a.Left, at.NowMs)
	r.flags |= flagKeyed
	r.firstKey, r.lastKey = key, key
	m.remember(r, fingerprint(a, key), 0, at.NowMs)
	return Outcome{Age: Newest}, true
}

// mayBeStraggler reports whether a could be the tail of the era that just
// ended. That is in doubt only for a client that changes its key within a run.
func (m *Memory) mayBeStraggler(r *Record, a *model.Announce, at Time) bool {
	eras := m.eras(r)
	if len(eras) == 0 {
		return false
	}
	past := &eras[len(eras)-1]
	return r.flags&flagRotates != 0 && past.state != stateStopped && at.NowMs-past.endedAtMs <= at.GraceMs &&
		!past.above(a) && volume(a) > 0 && (a.Event == model.EventStopped || shortKey(a.Key) != r.firstKey)
}
