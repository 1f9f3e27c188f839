package faultsim

import (
	"strings"
	"testing"
	"time"
)

// Nodes on one machine share its clock. Each sees a step at once, and the others' only with their next frames.
func TestAStepOfASharedClockIsLoggedOnceAndThenFollowed(t *testing.T) {
	t.Parallel()
	play(t, 3, 2, func(s *task) {
		var story strings.Builder
		s.options.Story = &story
		for _, n := range s.nodes {
			n.kill()
			n.clockOffsetMs = -60_000
			n.start()
		}
		s.sleep(10 * time.Second)
		story.Reset()
		for _, from := range s.nodes {
			for _, to := range s.nodes {
				s.network.distance[link{from.id, to.id}] = 150 * time.Millisecond // as on starved cores
			}
		}
		s.sleep(2 * time.Second)
		for _, n := range s.nodes {
			n.clockOffsetMs = 0
		}
		s.sleep(time.Second)
		clear(s.network.distance)
		s.sleep(3 * time.Second)
		warnings := strings.Count(story.String(), "ahead_ms=60000")
		s.expect(warnings >= 1 && warnings <= len(s.nodes), "%d warnings were logged", warnings)
		s.expectTrueStamps(s.nodes[0])
	})
}
