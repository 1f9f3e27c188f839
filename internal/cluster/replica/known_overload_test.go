package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The link has room for the storm with one copy of each entry, and not with two.
func TestKnownBugAFollowerStaysBehindWhileItsLeadersLinkIsFull(t *testing.T) {
	s, justCarries := shedStorm(t)
	for _, n := range s.nodes {
		s.byteTime[n] = justCarries * 7 / 5
	}
	s.offer(30*time.Second, s.nodes...)
	leader, _ := s.roles()
	behind := len(leader.replica().behind())
	knownbug.Expect(t, behind, knownbug.Bound[int]{Right: 0, Worst: 1}, "%d followers are behind", behind)
}
