package terminator

import (
	"context"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// Each Go runtime takes every core for its own. It wakes a thread for each goroutine that could run
// beside another, and marks on all processors that look idle. Beside a busy child that costs the node
// a quarter of its time and stalls the handshakes. So it then keeps to half of the cores, for as long
// as those are enough. The thresholds are chosen.
const (
	shareEvery = time.Second
	// The child is busy from the first share of the cores, until it is under the second.
	childBusy, childCalm = 1.0 / 3, 1.0 / 4
	// nodeFull is the share of its half from which the node takes all cores, for the next looksAfterFull looks.
	nodeFull       = 0.9
	looksAfterFull = 3
)

type coreSharing struct {
	halved bool
	wait   int // looks until it may be halved again
}

// look takes how many cores the child and the node have used since the last.
func (s *coreSharing) look(cores int, child, node float64) {
	s.wait = max(0, s.wait-1)
	switch share := child / float64(cores); {
	case s.halved && node >= nodeFull*float64(yield.Half(cores)):
		s.halved, s.wait = false, looksAfterFull
	case share < childCalm:
		s.halved = false
	case share >= childBusy && s.wait == 0 && node < float64(yield.Half(cores)):
		s.halved = true
	}
}

func shareCores(ctx context.Context) {
	defer yield.LeaveHalf(false)
	var sharing coreSharing
	for {
		yield.LeaveHalf(sharing.halved)
		began, child, node := time.Now(), yield.ChildCPU(), yield.ProcessCPU()
		if !sleep.For(ctx, shareEvery) {
			return
		}
		took := float64(time.Since(began))
		sharing.look(yield.Cores(), float64(yield.ChildCPU()-child)/took, float64(yield.ProcessCPU()-node)/took)
	}
}
