package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestAWitnessThatKeepsOwingReportsIsRefused(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		s.startLoad()
		for s.counts["witnesses_refused"] == 0 {
			s.expect(s.now < 3*time.Minute, "no host was refused")
			s.spawn((*task).sessionAsWitness)
			s.sleep(300 * time.Millisecond)
		}
		s.sleep(30 * time.Second) // The added sessions end.
		s.conclude()
	})
}
