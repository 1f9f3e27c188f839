package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The bounds of one Batch. What does not fit waits for the next. Reads of a member
// shard wait while it applies one, so that should take only a few milliseconds.
const (
	BatchUsageMax    = 2048
	BatchFindingsMax = 512
)

// Outbox is a torrent shard's queues, one for each member shard.
type Outbox struct {
	source fsm.Group
	layout fsm.Layout
	queues []queue
	slab   arena.Slab
}

// New returns the empty outbox of a torrent shard.
func New(source fsm.Group, layout fsm.Layout) Outbox {
	return Outbox{source: source, layout: layout, queues: make([]queue, layout.MemberShards)}
}

// Code implements codec.Value. Decoding needs an Outbox from New.
func (o *Outbox) Code(c *codec.Coder) {
	if n := codec.Len(c, len(o.queues)); n != len(o.queues) {
		c.Fail("outbox for %d member shards, not %d", n, len(o.queues))
	}
	for i := range o.queues {
		o.queues[i].Code(c)
	}
}

func (o *Outbox) queueOf(member model.MemberID) *queue {
	return &o.queues[o.layout.MemberGroup(member).Index()]
}

// AddUsage queues u, or adds it to queued usage of the same kind.
func (o *Outbox) AddUsage(u *Usage) { o.queueOf(u.Member).addUsage(u) }

// AddFinding queues a copy of f behind all usage added so far.
func (o *Outbox) AddFinding(f *evidence.Finding) { o.AddEncodedFinding(new(f.Encode(nil))) }

// AddEncodedFinding is AddFinding for one that is encoded already.
func (o *Outbox) AddEncodedFinding(f *evidence.EncodedFinding) {
	q := o.queueOf(f.Member)
	q.findings = append(q.findings, queuedFinding{o.slab.Clone(f.Bytes), f.WindowStartMs, q.usageCut + uint64(len(q.usage))})
}

// AddOutage queues a period in which the shard did not serve.
func (o *Outbox) AddOutage(outage model.Period) {
	o.queues[0].outages = append(o.queues[0].outages, outage)
}

// Items returns how many usages, findings and outages await confirmation. A run of
// spilled batches counts as one, and so does a shelved row.
func (o *Outbox) Items() int {
	items := 0
	for i := range o.queues {
		q := &o.queues[i]
		items += q.waiting()
		for j := range q.sealed {
			items += max(1, q.sealed[j].items())
		}
	}
	return items
}

// Cut returns, for each destination, the first batch past its cursor, and
// seals a new one if there is none. Unless held, the batches up to a cursor
// are dropped. A batch that is Spilled or has a Row must be fetched before it is delivered.
// The result is only for encoding, and lasts until the next Cut.
//
// Cursors are not stored. A restored backup therefore offers every batch that
// it holds again, and the destinations' own cursors sort out the repeats.
func (o *Outbox) Cut(cursors []Cursor, held bool) []Delivery { return o.cut(cursors, held, false) }

func appliedBy(destination fsm.Group, cursors []Cursor) (seq uint64) {
	for _, cursor := range cursors {
		if cursor.Destination == destination {
			seq = max(seq, cursor.Seq)
		}
	}
	return seq
}

func (o *Outbox) cut(cursors []Cursor, held, runs bool) []Delivery {
	var deliveries []Delivery
	for i := range o.queues {
		q, destination := &o.queues[i], fsm.NewGroup(fsm.KindMember, i)
		applied := appliedBy(destination, cursors)
		if !held {
			q.sealed = slices.DeleteFunc(q.sealed, func(b Batch) bool { return b.Seq <= applied })
			q.recycle(applied)
		}
		next := slices.IndexFunc(q.sealed, func(b Batch) bool { return b.Seq > applied })
		if next < 0 && q.waiting() > 0 {
			if next = len(q.sealed); runs {
				o.sealBacklog(q)
			}
			q.sealRun(o.source)
		}
		if next < 0 {
			continue
		}
		delivery := Delivery{Destination: destination, Batch: q.sealed[next], SpilledAfter: rowsAfter(q.sealed[next:])}
		if delivery.Batch.Spilled() {
			delivery.Batch.Seq, delivery.SpilledAfter = applied+1, delivery.Batch.Seq-applied-1
		} else if runs {
			delivery.SpilledAfter += inMemoryAfter(q.sealed[next:])
		}
		deliveries = append(deliveries, delivery)
	}
	return deliveries
}
