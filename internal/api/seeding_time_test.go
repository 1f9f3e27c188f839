package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestSeedingTimeShowsWithinThreeIntervals(t *testing.T) {
	s := start(t)
	for range 4 {
		s.announce(model.Announce{Member: 1})
		s.wait(1)
	}
	seededMs := call(s, api.GetMember, api.MemberRef{ID: 1}).SeededMs
	if seededMs == 0 {
		t.Error("after three intervals of seeding, seeded_ms is 0")
	}
}
