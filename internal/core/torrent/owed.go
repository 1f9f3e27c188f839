package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// OwedRequest names a member shard's cursor, and the windows that began by ThroughStartMs and can be sealed by AtMs.
type OwedRequest struct {
	Cursor               outbox.Cursor
	ThroughStartMs, AtMs int64
}

// Code implements codec.Value.
func (r *OwedRequest) Code(c *codec.Coder) {
	r.Cursor.Code(c)
	codec.Int(c, &r.ThroughStartMs)
	codec.Int(c, &r.AtMs)
}

// Owing is the answer of OwesFindings.
type Owing bool

// Code implements codec.Value.
func (o *Owing) Code(c *codec.Coder) { codec.Bool(c, (*bool)(o)) }

// OwesFindings reports whether the member shard may yet get findings of those windows. One that waits
// for a witness's report is not among them. Only builds with feature level 5 know it.
var OwesFindings = fsm.Query(215, func(s *Shard, r *OwedRequest) (Owing, error) {
	return Owing(s.outbox.HasFindings(r.Cursor, r.ThroughStartMs) || s.hasToFinalize(r.ThroughStartMs, r.AtMs)), nil
})

func (s *Shard) hasToFinalize(throughStartMs, atMs int64) (found bool) {
	s.sweepQueue.at(stageSealed).visit(math.MaxInt64, func(entry *scheduled) bool {
		found = entry.pendingAtMs-s.policy.WindowMs <= throughStartMs
		return !found
	})
	if found {
		return true
	}
	clock := s.clock
	clock.NowMs = max(clock.NowMs, atMs) // its own tick may come a little later than another shard's
	s.sweepQueue.at(stageOpen).visit(min(window.DueThroughMs(&clock, &s.policy), throughStartMs+s.policy.WindowMs), func(entry *scheduled) bool {
		period, sealable := s.swarmAt(entry.row).buffer.Sealable(&clock, &s.policy)
		found = sealable && period.FromMs <= throughStartMs
		return !found
	})
	return found
}
