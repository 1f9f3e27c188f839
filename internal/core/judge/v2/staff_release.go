package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ReleaseUnbacked pays held bytes on staff's word, of which the allowance might have paid so many. They stay unbacked, as
// those do that the observing stage pays, so neither evidence nor standing changes.
func (r *Record) ReleaseUnbacked(parts []ruling.HeldPart, excused int64) ruling.Entry {
	entry, u := ruling.Entry{Cause: ruling.CauseRelease}, &r.unheld
	if r.unheldBytes() == 0 && len(parts) > 0 {
		u.windows = model.Period{FromMs: parts[0].WindowMs, ToMs: parts[0].WindowMs}
	}
	var bytes int64
	for _, part := range parts {
		bytes = model.Add(bytes, part.Bytes)
		u.windows = model.Period{FromMs: min(u.windows.FromMs, part.WindowMs), ToMs: max(u.windows.ToMs, part.WindowMs)}
	}
	u.excused += within(excused, r.advanceable())
	r.ReleaseParts(&entry, bytes, -1, parts)
	return entry
}

// HasUnprovedClaims reports whether any of the member's unbacked bytes rest on free downloads.
func (s *State) HasUnprovedClaims() bool { return s.backing.unproved > 0 || s.backing.overCap > 0 }
