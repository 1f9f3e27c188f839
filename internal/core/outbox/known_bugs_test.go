package outbox

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Usage and findings share one sequence of batches, and those that are spilled already have their numbers.
func TestKnownBugTotalsWaitBehindAnOutagesVerdicts(t *testing.T) {
	layout := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	o, destination := New(layout.TorrentGroups()[0], layout), layout.MemberGroups()[0]
	for range SpillFindingsMin {
		o.AddFinding(&evidence.Finding{Member: 1})
	}
	o.Spill(destination, new(fsm.MemoryArchive))
	o.AddUsage(&Usage{Member: 2, Uploaded: 1})
	next, ahead := o.Cut(nil, false)[0], 0
	if len(next.Batch.Usage) == 0 {
		ahead = 1 + int(next.SpilledAfter)
	}
	knownbug.Expect(t, ahead, knownbug.Bound[int]{Right: 0, Worst: SpillFindingsMin / BatchFindingsMax}, "%d batches go before a new total", ahead)
}
