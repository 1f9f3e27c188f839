package outbox

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestSpilledFindingsThatAreOwedAreNeverDeleted(t *testing.T) {
	layout := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	o, destination, archive := New(layout.TorrentGroups()[0], layout), layout.MemberGroups()[0], new(fsm.MemoryArchive)
	for week := range int64(5) {
		for range SpillFindingsMin {
			o.AddFinding(&evidence.Finding{Member: 1})
		}
		o.Spill(destination, archive)
		o.TrimSpilled((week+1)*SpillKeptMs, archive)
		if batch, err := Unspill(archive, &Cursor{Destination: destination}); err != nil || batch.Seq != 1 {
			t.Fatalf("after %d weeks the first batch is %d, %v", week, batch.Seq, err)
		}
	}
}
