package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestTheTailIsBoundedWhateverItsReaderDoes(t *testing.T) {
	kept, last, command := tail{followedUntil: time.Minute}, fsm.Stamp{}, make([]byte, 1<<20-64)
	add := func(count int, now time.Duration, want int) {
		t.Helper()
		for range count {
			next := fsm.Stamp{Index: last.Index + 1}
			kept.add(fsm.Directory, last, Entry{Stamp: next, commands: command}, now)
			last = next
		}
		if g := kept.groups[fsm.Directory]; len(g.entries) != want || g.base.Index != last.Index-uint64(want) || g.last() != last {
			t.Fatalf("after entry %d, it keeps %d after %d, and should keep %d", last.Index, len(g.entries), g.base.Index, want)
		}
	}
	add(300, 0, followedTailBytesMax>>20)
	add(1, time.Minute, idleTailBytesMax>>20)
	last.Index += 10 // as by a snapshot
	add(2, time.Minute, 2)
	add(1, 2*time.Minute+tailAgeMax, 1)
}
