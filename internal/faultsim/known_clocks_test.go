package faultsim

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The other node reads the same as if its own machine had been suspended, when the later time would be right.
func TestKnownBugAMachineWhoseClocksBothRunFastMovesTheTime(t *testing.T) {
	t.Parallel()
	err := scriptedWorld(3, 0).direct(func(s *task) {
		s.require("the cluster has started", s.whole)
		bury(s.nodes[2])
		s.sleep(3 * time.Second)
		for range 400 {
			s.nodes[0].clockOffsetMs += 25
			s.nodes[0].monotonicLead += 25 * time.Millisecond
			s.sleep(250 * time.Millisecond)
		}
		s.expectTrueStamps(s.nodes[1])
	})
	if err != nil && !strings.Contains(err.Error(), finality) {
		t.Error(err)
	}
	knownbug.ExpectUnsized(t, err == nil, "%v", err)
}
