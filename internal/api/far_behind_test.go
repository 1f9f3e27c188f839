package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const intervalsPerDay = model.DayMs / apitest.IntervalMs

// The peer's record is gone, so no row says that it has ended.
func TestAReaderThatIsFarBehindLearnsOfAPeersEndFromTheGap(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	heardAtMs := s.Engine.NowMs()
	cursor := call(s, api.PeerChanges, api.PeerChangesRequest{}).Next
	s.wait(1)
	s.announce(model.Announce{Member: 1, Event: model.EventStopped})
	for range 5 {
		s.wait(intervalsPerDay)
		s.announce(model.Announce{Member: 2})
	}
	page := call(s, api.PeerChanges, api.PeerChangesRequest{After: cursor})
	endsOnlyTheFirst := heardAtMs < page.LiveSinceMs && page.LiveSinceMs < s.Engine.NowMs()
	if !page.Gap || page.More || !endsOnlyTheFirst {
		t.Errorf("the reader last heard of the peer at %d, and is told %+v", heardAtMs, page)
	}
}
