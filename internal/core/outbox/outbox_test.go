package outbox

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var layout = fsm.Layout{TorrentShards: 1, MemberShards: 3}

func newOutbox() *Outbox { return new(New(layout.TorrentGroups()[0], layout)) }

// destinations applies batches as member shards do.
type destinations struct {
	t            *testing.T
	cursors      []Cursor
	used, judged map[model.MemberID]int64
}

func newDestinations(t *testing.T) *destinations {
	d := &destinations{t: t, used: map[model.MemberID]int64{}, judged: map[model.MemberID]int64{}}
	for _, group := range layout.MemberGroups() {
		d.cursors = append(d.cursors, Cursor{Destination: group})
	}
	return d
}

func (d *destinations) take(delivery *Delivery) {
	cursor, batch := &d.cursors[delivery.Destination.Index()], new(delivery.Batch.opened())
	if batch.Seq > cursor.Seq+1 || len(batch.Usage) > BatchUsageMax || len(batch.Findings) > BatchFindingsMax {
		d.t.Fatalf("batch %d after %d, with %d usages and %d findings", batch.Seq, cursor.Seq, len(batch.Usage), len(batch.Findings))
	}
	if batch.Seq <= cursor.Seq {
		return
	}
	cursor.Seq++
	for _, u := range batch.Usage {
		d.used[u.Member] += u.Uploaded
	}
	for _, f := range batch.Findings {
		d.judged[f.Member] += f.Claimed
		if d.judged[f.Member] > d.used[f.Member] || layout.MemberGroup(f.Member) != delivery.Destination {
			d.t.Fatalf("a finding of member %d came early or astray", f.Member)
		}
	}
}

func (d *destinations) drain(o *Outbox, held bool) {
	for deliveries := o.Cut(d.cursors, held); len(deliveries) > 0; deliveries = o.Cut(d.cursors, held) {
		for i := range deliveries {
			d.take(&deliveries[i])
		}
	}
}

func restored(t *testing.T, o *Outbox) *Outbox {
	fresh := newOutbox()
	if err := codec.Decode(codec.Encode(o), fresh); err != nil {
		t.Fatal(err)
	}
	return fresh
}

func TestEverythingArrivesOnceThroughLossesAndRestarts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	o, d, want := newOutbox(), newDestinations(t), map[model.MemberID]int64{}
	for range 40 {
		for range random.IntN(2) * random.IntN(5*BatchUsageMax) {
			member := model.MemberID(1 + random.IntN(50_000))
			want[member]++
			o.AddUsage(&Usage{Member: member, Uploaded: 1, UpPercent: model.Percent(random.IntN(2))})
			if random.IntN(4) == 0 {
				o.AddFinding(&evidence.Finding{Member: member, Claimed: 1})
			}
		}
		known := d.cursors[:random.IntN(len(d.cursors)+1)] // a new leader knows none
		for _, delivery := range o.Cut(known, random.IntN(4) == 0) {
			if random.IntN(3) > 0 {
				d.take(&delivery)
			}
		}
		if random.IntN(10) == 0 {
			o = restored(t, o)
		}
	}
	d.drain(o, false)
	for member, uploaded := range want {
		if d.used[member] != uploaded {
			t.Fatalf("member %d got %d of %d", member, d.used[member], uploaded)
		}
	}
	if o.Items() != 0 {
		t.Errorf("%d items are left", o.Items())
	}
}

func TestUsageCoalescesWhileADestinationIsDown(t *testing.T) {
	o := newOutbox()
	for range 1000 {
		o.AddUsage(&Usage{Member: 1, Uploaded: 1})
		o.Cut(nil, false)
	}
	if o.Items() != 2 {
		t.Errorf("%d items wait", o.Items())
	}
}

// A backup copies the member shards first and the torrent shard later.
func TestAHeldOutboxServesOlderDestinations(t *testing.T) {
	o, live := newOutbox(), newDestinations(t)
	for range 3 {
		o.AddUsage(&Usage{Member: 1, Uploaded: 1})
		live.drain(o, true)
	}
	backup := newDestinations(t)
	backup.drain(restored(t, o), false)
	if live.used[1] != 3 || backup.used[1] != 3 {
		t.Errorf("%d arrived live, and %d after the restore", live.used[1], backup.used[1])
	}
}

// opened returns the batch with its Findings decoded.
func (b Batch) opened() Batch {
	for _, queued := range b.queued {
		b.Findings = append(b.Findings, evidence.Finding{})
		_ = codec.Decode(queued.encoded, &b.Findings[len(b.Findings)-1]) // it was decoded before it was queued
	}
	b.queued = nil
	return b
}
