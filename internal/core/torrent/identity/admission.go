package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// hasRoomFor reports whether a's Admission lets its client, which has no record, be given one. sw may be nil.
//
// A first announce is only a base, so what a client moves while it is refused never counts. A member that is
// new to the swarm is in no peer list, and so moves nothing. One that is there may have restarted, and is refused last.
func (s *Registry) hasRoomFor(sw *swarms.Swarm, a *model.Announce) bool {
	switch {
	case a.Admission == model.AdmitEveryone:
		return true
	case sw == nil:
		return false
	case a.Admission == model.AdmitKnownMembers:
		return sw.NewestOf(a.Member) != swarms.NoPeer
	}
	return !mayHaveForgotten(sw, a) && s.earlierLife(sw, a, s.quotaOf(a.Member)) != swarms.NoPeer
}

// LacksRoomFor reports whether Identify would refuse a as a newcomer. It changes nothing. sw may be nil.
func (s *Registry) LacksRoomFor(sw *swarms.Swarm, a *model.Announce) bool {
	found := s.Search(sw, a)
	return found.Self == swarms.NoPeer && !found.dormant() && !a.CountOnly && !s.hasRoomFor(sw, a)
}

// claimsLagMinMs is chosen, well above the 10 s in which a window should be final.
const claimsLagMinMs = 60_000

// PutsOff reports whether a known peer may add no claim with a, since memory is short and its torrent's claims have waited
// a whole window too long. That leaves finalization less to do, until it has caught up. sw may be nil.
//
// The client's next announce brings the same bytes. An event's might not come again, and an audit needs its member's.
func (s *Registry) PutsOff(sw *swarms.Swarm, a *model.Announce) bool {
	if a.Admission < model.AdmitKnownPeers || !s.Policy.Follows(model.BoundedClaims) || sw == nil || sw.Buffer == nil {
		return false
	}
	routine := !a.CountOnly && (a.Event == model.EventNone || a.Event == model.EventPaused)
	return routine && !sw.Buffer.UnderAudit(a.Member) && sw.Buffer.LagMs(&s.Clock, &s.Policy) >= max(s.Policy.WindowMs, claimsLagMinMs)
}
