package outbox

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestHeldBatchesLeaveMemoryAndComeAgainAfterARestore(t *testing.T) {
	s := newShelving(t)
	s.add(100)
	for s.deliverOne() {
	}
	copied := *s // the member shard, as the backup has it
	for _, findings := range []int{10, SpillFindingsMin, 10, SpillUsageMin, 10} {
		s.add(findings)
		for s.shelve(); s.deliverOne(); {
			s.Hold([]Cursor{s.cursor}, &s.archive)
		}
		if s.TrimSpilled(s.added*SpillKeptMs, &s.archive); s.Items() > 0 {
			t.Fatalf("%d items are in memory", s.Items())
		}
	}
	s.add(10)
	s.NoteRestore(&s.archive)
	s.TrimSpilled(365*model.DayMs+s.added*SpillKeptMs, &s.archive)
	s.cursor, s.used, s.findingsSeen = copied.cursor, copied.used, s.findingsSeen[:100]
	for more := true; more; {
		more = s.deliverOne()
	}
	if s.used != s.added || int64(len(s.findingsSeen)) != s.added {
		t.Errorf("of %d, %d usages and %d findings have arrived", s.added, s.used, len(s.findingsSeen))
	}
}
