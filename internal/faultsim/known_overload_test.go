package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A full link delays every frame and loses none. The announce port's throttle drains a queue that
// new connections cause. This one stays, as it would under other traffic.
func TestKnownBugAQueueOfSecondsLeavesNoLeader(t *testing.T) {
	t.Parallel()
	var stream *traffic
	play(t, 3, 1, func(s *task) {
		for _, n := range s.nodes {
			n.sickness.delay = 1500 * time.Millisecond
		}
		s.sleep(10 * time.Second)
		stream = s.offer(5*time.Second, s.nodes...)
	})
	knownbug.Expect(t, stream.refused < len(stream.latencies), "%d of %d announces were refused", stream.refused, len(stream.latencies))
}
