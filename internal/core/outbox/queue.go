package outbox

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// queue is what one destination has yet to confirm. While that is down, usage
// grows with the number of active peers, and with time only by the announces of a download that is not free.
type queue struct {
	seq      uint64  // of the last sealed batch
	after    BatchID // what the first batch waits for, until that is sealed
	sealed   []Batch
	usage    []Usage
	usageCut uint64 // how many usages were ever sealed
	findings []queuedFinding
	outages  []model.Period
	shelf    shelf
	// held is the last batch that was moved to the archive for the backups that are running, or zero.
	held uint64
	// heldSightings are those that were left out of such batches.
	heldSightings map[model.MemberID]sighting
	// confirmed is renewed every SpillKeptMs.
	confirmed confirmation

	index usageIndex
	// Usage is gathered in two buffers in turn. lent is the one that the batch lentSeq has, unless
	// something else may have it too. It becomes spare when that batch is dropped.
	lent, spare []Usage
	lentSeq     uint64
	peakUsed    int // the most that a buffer has lately held
}

type queuedFinding struct {
	encoded       []byte
	windowStartMs int64
	afterUsage    uint64 // it may leave once usageCut has reached this
}

func (f *queuedFinding) Code(c *codec.Coder) {
	if c.Decoding() {
		var finding evidence.Finding
		finding.Code(c)
		f.encoded, f.windowStartMs = codec.Encode(&finding), finding.WindowStartMs
	} else {
		codec.Fixed(c, f.encoded)
	}
	codec.Uint(c, &f.afterUsage)
}

func (q *queue) Code(c *codec.Coder) {
	codec.Uint(c, &q.seq)
	q.lent = nil // a lazy snapshot may read it later
	codec.Bulk(c, &q.sealed)
	codec.Bulk(c, &q.usage)
	codec.Uint(c, &q.usageCut)
	codec.Immutable(c, &q.findings)
	codec.Slice(c, &q.outages)
	if c.AtLevel(3) {
		q.confirmed.Code(c)
	}
	if c.Decoding() {
		q.index = usageIndex{}
	}
}

func (q *queue) waiting() int {
	return len(q.usage) + len(q.findings) + len(q.outages) + q.shelf.waiting()
}

func (q *queue) addUsage(u *Usage) {
	if q.indexed() >= uint64(q.index.Cap()) {
		q.reindex(len(q.usage) + len(q.usage)/2)
	}
	hash := u.hash()
	sum, free := q.find(u, hash)
	if sum != nil {
		sum.Uploaded = model.Add(sum.Uploaded, u.Uploaded)
		sum.Downloaded = model.Add(sum.Downloaded, u.Downloaded)
		sum.Recharged = model.Add(sum.Recharged, u.Recharged)
		sum.Snatches = model.Add(sum.Snatches, u.Snatches)
		sum.SeededMs = model.Add(sum.SeededMs, u.SeededMs)
		sum.TokenSpent = sum.TokenSpent || u.TokenSpent
		latest, moved := sum.Endpoint.Then(u.Endpoint)
		sum.Endpoint, sum.Moved = latest, sum.Moved || moved || u.Moved
		return
	}
	q.index.Set(free, hash, int(q.indexed()))
	q.usage = append(q.usage, *u)
}

// seal takes the next batch from what is waiting.
func (q *queue) seal(source fsm.Group) Batch {
	batch := q.sealUsage(source)
	if q.shelf.waiting() > 0 {
		batch.Row = q.takeRow()
	} else {
		batch.queued = q.takeFindings()
	}
	return batch
}

// sealUsage is seal without any findings.
func (q *queue) sealUsage(source fsm.Group) Batch {
	q.seq++
	batch := Batch{Source: source, Seq: q.seq, After: q.after, Outages: q.outages}
	q.after, q.outages = BatchID{}, nil

	waiting, n := q.usage, min(len(q.usage), BatchUsageMax)
	batch.Usage, q.usage = waiting[:n:n], waiting[n:]
	q.usageCut += uint64(n)
	if rest, used := q.usage, len(waiting); n > 0 && len(rest) <= movedUsagesMax {
		// A full batch is often followed by a short one, so a buffer shrinks only after several of those.
		q.peakUsed = max(used, q.peakUsed-q.peakUsed/8)
		if q.usage = q.spare; cap(q.usage) < used || cap(q.usage) > spareUsagesMin+4*q.peakUsed {
			q.usage = make([]Usage, 0, q.peakUsed+q.peakUsed/2)
		}
		q.usage = append(q.usage, rest...)
		q.lent, q.lentSeq, q.spare = waiting[:0], q.seq, nil
		q.reindex(q.peakUsed + q.peakUsed/4)
	}
	return batch
}

// movedUsagesMax bounds what a batch may leave behind for its buffer to be used again. That takes 0.1 ms to copy.
const movedUsagesMax = 2 * BatchUsageMax

// spareUsagesMin is the size of a buffer that is kept however little of it is used. It is chosen.
const spareUsagesMin = 256

// recycle follows the dropping of the batches through one.
func (q *queue) recycle(seq uint64) {
	if q.lent != nil && q.lentSeq <= seq {
		q.lent, q.spare = nil, q.lent
	}
}

// takeFindings removes a batch's worth of the findings whose usage has left.
func (q *queue) takeFindings() (taken []queuedFinding) {
	n := 0
	for n < min(len(q.findings), BatchFindingsMax) && q.findings[n].afterUsage <= q.usageCut {
		n++
	}
	taken, q.findings = q.findings[:n:n], q.findings[n:]
	if len(q.findings) == 0 {
		q.findings = nil
	}
	return taken
}
