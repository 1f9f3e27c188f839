package proof

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// ids dates the running announces of a deaf Transmission, as a tracker id would.
//
// By the axiom Tiers, such an announce follows an answer since the last pause. If the torrent has started under its peer id,
// that answer was to a request under the same id. So it was read after the first of those arrived, and after all that came before.
type ids struct {
	// heard has a bit for each peer id that has arrived and may still be in use. A bit too many can only lose bytes.
	heard uint64
	// Every request since the one at sinceMs has had the id last. fresh says that none before has.
	last    uint32
	sinceMs int64
	fresh   bool
	turns   turns // only from version 4 on
	// resumedMs is the arrival of the last start that has set a resumedID, or zero.
	resumedMs int64
}

func bitOf(id uint32) uint64 { return 1 << (id % 64) }

// noteID takes each request of Transmission's that follows no redirect, copies included.
func (r *Record) noteID(q *request, first, restored bool) {
	s := &r.ids
	if r.echoes {
		*s = ids{}
		return
	}
	if begins := first && q.starts(); restored || s.heard == 0 && !begins {
		s.heard, s.fresh = math.MaxUint64, false // any id may have been answered elsewhere
	}
	if q.id != s.last {
		s.heard, s.last, s.sinceMs, s.fresh = s.heard|bitOf(q.id), q.id, q.atMs, s.heard&bitOf(q.id) == 0
	}
	if !q.drawsIDs {
		s.turns.note(q)
	}
}

// settle takes a ticket that has come back. If it was read after all other ids had arrived, the client waits for no reply under those.
func (s *ids) settle(ticket *fact) {
	if s.heard != 0 && ticket.id == s.last && s.sinceMs < ticket.readAfterMs() {
		s.heard = bitOf(s.last)
	}
}

// readAfterMs returns a time after which q was read if its client waits for the reply, or zero.
func (s *ids) readAfterMs(q *request) int64 {
	if answered := q.runs() && q.opened || q.goesOn; answered && !q.unanswered && s.fresh && q.id == s.last {
		return s.sinceMs + 1
	}
	return 0
}

func (s *ids) code(c *codec.Coder, nearMs int64) {
	noted, resumed := s.turns != turns{}, s.resumedMs != 0
	if codec.Flags(c, &s.fresh, &noted, &resumed); noted {
		s.turns.code(c, nearMs)
	}
	codeTime(c, &s.resumedMs, resumed, nearMs)
	codec.Uint(c, &s.heard)
	codec.Uint(c, &s.last)
	codec.Near(c, &s.sinceMs, nearMs)
}
