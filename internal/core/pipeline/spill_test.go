package pipeline

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestSpilledFindingsAreDeletedAWeekOrTwoAfterTheirDelivery(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	p, source := spillAndDeliver(t), layout.TorrentGroup(model.InfoHash{})
	shard := p.shards[fsm.KindTorrent]
	for sinceMs := int64(model.DayMs); sinceMs < 3*outbox.SpillKeptMs; sinceMs += model.DayMs {
		p.nowMs += model.DayMs
		_, err := torrent.Tick.Call(p, source, &torrent.TickRequest{Served: true})
		if err = errors.Join(err, (&Courier{Caller: p, Shard: source}).Drain(), shard.Restore(shard.Snapshot(nil))); err != nil {
			t.Fatal(err)
		}
		_, gone := torrent.Unspill.Call(p, source, &outbox.Cursor{Destination: layout.MemberGroups()[0], Seq: outbox.FirstRow - 1})
		if gone != nil && sinceMs < outbox.SpillKeptMs || gone == nil && sinceMs > 2*outbox.SpillKeptMs {
			t.Fatalf("%d days after its delivery, reading a batch gives %v", sinceMs/model.DayMs, gone)
		}
	}
}
