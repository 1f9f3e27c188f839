package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugALeaderWithLittleRoomRecoversSlowly(t *testing.T) {
	s := squeezed(t)
	got, offered := s.offer(time.Second, s.followers()...)
	s.offer(time.Second, s.followers()...)
	knownbug.Expect(t, got.served >= offered*95/100, "10 s after the links had widened, %d of %d announces were acknowledged within a second or two", got.served, offered)
}

// A link that has been full speaks against moving a load there, although it may have room again.
func TestKnownBugANarrowLeaderKeepsItsStormAfterAnotherLinkWasFull(t *testing.T) {
	s, justCarries := shedStorm(t)
	first, wide := s.leader, s.byteTime[s.leader]
	s.byteTime[first] = justCarries * 7 / 5
	if s.offer(10*time.Second, s.followers()...); first.Leads(shard) {
		t.Fatal("the first narrow leader did not give way")
	}
	s.byteTime[first] = wide
	s.leader, s.follower = s.roles()
	s.offer(5*time.Second, s.followers()...)
	s.byteTime[s.leader] = justCarries * 7 / 5
	s.offer(10*time.Second, s.followers()...)
	got, offered := s.offer(10*time.Second, s.followers()...)
	knownbug.Expect(t, got.served >= offered*9/10, "10 s after the second leader's link alone had narrowed, %d of %d announces were acknowledged", got.served, offered)
}
