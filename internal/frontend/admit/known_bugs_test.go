package admit

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A SYN crosses the link before the port can drop it, so repeated ones take most of the room that would drain the buffer.
func TestKnownBugADeepBufferDrainsSlowly(t *testing.T) {
	l := link{packets: packetsPerSec, buffer: 4.6 * packetsPerSec}
	l.run(time.Minute)
	l.packets /= 10
	l.run(10 * time.Second)
	l.packets *= 10
	l.run(15 * time.Second)
	served, _ := l.run(5 * time.Second)
	knownbug.Expect(t, served, knownbug.Bound[float64]{Right: usualRate * 0.9, Worst: usualRate * 0.7}, "15 s after the link had widened, it served %.0f a second of %d", served, usualRate)
}
