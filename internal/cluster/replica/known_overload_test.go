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
