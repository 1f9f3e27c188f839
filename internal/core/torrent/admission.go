package torrent

import "github.com/lanternhold/lanternhold/internal/core/model"

// hasRoomFor reports whether a's Admission lets its client, which has no record, be given one. sw may be nil.
//
// A first announce is only a base, so what a client moves while it is refused never counts. A member that is
// new to the swarm is in no peer list, and so moves nothing. One that is there may have restarted, and is refused last.
func (s *Shard) hasRoomFor(sw *swarm, a *model.Announce) bool {
	switch {
	case a.Admission == model.AdmitEveryone:
		return true
	case sw == nil:
		return false
	case a.Admission == model.AdmitKnownMembers:
		return sw.newestOf(a.Member) != noPeer
	}
	return !sw.mayHaveForgotten(a) && s.earlierLife(sw, a, s.quotaOf(a.Member)) != noPeer
}
