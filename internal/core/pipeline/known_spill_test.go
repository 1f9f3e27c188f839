package pipeline

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugSpilledFindingsAreNeverDeleted(t *testing.T) {
	t.Parallel()
	p, source := spillAndDeliver(t), layout.TorrentGroup(model.InfoHash{})
	for range 400 {
		p.nowMs += model.DayMs
		if _, err := torrent.Tick.Call(p, source, &torrent.TickRequest{Served: true}); err != nil {
			t.Fatal(err)
		}
		if err := (&Courier{Caller: p, Shard: source}).Drain(); err != nil {
			t.Fatal(err)
		}
	}
	batch, err := torrent.Unspill.Call(p, source, &outbox.Cursor{Destination: layout.MemberGroups()[0]})
	knownbug.Expect(t, err != nil, "batch %d is on disk 400 days after its delivery", batch.Seq)
}
