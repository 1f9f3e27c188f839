package judge

import "github.com/lanternhold/lanternhold/internal/core/judge/ruling"

// ReleaseUnbacked pays held bytes on staff's word, and keeps the evidence. It needs an upgraded record.
func (r *Record) ReleaseUnbacked(parts []ruling.HeldPart, excused int64) Entry {
	return r.second().ReleaseUnbacked(parts, excused)
}

// HasUnprovedClaims reports whether any of the member's unbacked bytes rest on free downloads.
func (r *Record) HasUnprovedClaims() bool { return r.v2.HasUnprovedClaims() }
