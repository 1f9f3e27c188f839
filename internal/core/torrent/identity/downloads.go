package identity

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// endedDownloads says when members' last downloads in a shard have lately ended. A node tells a home nothing of a
// member that it has just seen listed, so an announce that is under way may still list it again.
type endedDownloads map[model.MemberID]int64

// Code implements codec.Value.
func (e *endedDownloads) Code(c *codec.Coder) {
	codec.Map(c, (*map[model.MemberID]int64)(e), codec.Uint[model.MemberID], codec.Int[int64])
}

func (s *Registry) noteEndedDownload(member model.MemberID) {
	if s.Downloads[member] > 0 || !s.Policy.Follows(model.CensusOutlastsStops) {
		return
	}
	if s.EndedDownloads == nil {
		s.EndedDownloads = endedDownloads{}
	}
	s.EndedDownloads[member] = s.Clock.NowMs
}

// ForgetEndedDownloads drops those that no announce under way can list again.
func (s *Registry) ForgetEndedDownloads() {
	maps.DeleteFunc(s.EndedDownloads, func(_ model.MemberID, atMs int64) bool { return atMs < s.Clock.NowMs-ReservationMs })
}

func (s *Registry) countDownload(member model.MemberID, change int32) {
	s.Downloads[member] += change
	if s.Downloads[member] == 0 {
		delete(s.Downloads, member)
	}
}

// ReservationMs is how long a reservation lasts if it is neither renewed nor released.
const ReservationMs = 10_000
