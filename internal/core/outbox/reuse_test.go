package outbox

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// turns fills an outbox and cuts it, again and again.
type turns struct {
	*Outbox
	cursors []Cursor
	count   int64
	finding evidence.EncodedFinding
}

func (t *turns) take(held bool) {
	t.count++
	for member := range model.MemberID(300) {
		t.AddUsage(&Usage{Member: member + 1, Uploaded: t.count})
		t.finding.Member = member + 1
		t.AddEncodedFinding(&t.finding)
	}
	deliveries := t.Cut(t.cursors, held)
	t.cursors = t.cursors[:0]
	for i := range deliveries {
		t.cursors = append(t.cursors, Cursor{deliveries[i].Destination, deliveries[i].Batch.Seq})
	}
}

func newTurns() *turns {
	return &turns{Outbox: newOutbox(), finding: (&evidence.Finding{Version: evidence.Version2, Member: 1}).Encode(nil)}
}

func TestUsageAndFindingsAreNoObjectsOfTheirOwn(t *testing.T) {
	o := newTurns()
	for range 3 {
		o.take(false)
	}
	if objects := testing.AllocsPerRun(20, func() { o.take(false) }); objects > 30 {
		t.Errorf("300 usages and findings made %v objects", objects)
	}
	if q := &o.queues[0]; q.lent == nil || cap(q.usage) == 0 {
		t.Error("no buffer is to be used again")
	}
}

func TestABufferThatALazySnapshotReadsIsNotUsedAgain(t *testing.T) {
	o, twin := newTurns(), newTurns()
	for range 20 { // enough batches for a snapshot to put them off
		o.take(true)
		twin.take(true)
	}
	pieces, want := codec.LazySnapshot(o.Outbox), fsmtest.Join(nil, codec.LazySnapshot(twin.Outbox))
	for range 3 {
		o.take(false)
	}
	if !bytes.Equal(fsmtest.Join(nil, pieces), want) {
		t.Error("it has changed")
	}
}

func TestBuffersAreUsedAgainWhenABatchLeavesUsageBehind(t *testing.T) {
	o, cursor := newOutbox(), Cursor{Destination: layout.MemberGroup(1)}
	turn := func() {
		for n := range BatchUsageMax + 100 {
			o.AddUsage(&Usage{Member: 1, SiteID: uint64(n), InfoHash: model.InfoHash{byte(n), byte(n >> 8)}, Uploaded: 1})
		}
		for range 2 {
			cursor.Seq = o.Cut([]Cursor{cursor}, false)[0].Batch.Seq
		}
	}
	turn()
	turn()
	if objects := testing.AllocsPerRun(5, turn); objects > 2 { // the two lists of deliveries
		t.Errorf("two batches made %v objects", objects)
	}
}
