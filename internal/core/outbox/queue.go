package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// queue is what one destination has yet to confirm. While that is down, usage
// grows with the number of active peers and not with time.
type queue struct {
	seq      uint64  // of the last sealed batch
	after    BatchID // what the first batch waits for, until that is sealed
	sealed   []Batch
	usage    []Usage
	usageCut uint64 // how many usages were ever sealed
	findings []queuedFinding
	outages  []model.Period
	// confirmed is renewed every SpillKeptMs.
	confirmed confirmation

	// positions holds the position of each waiting usage, counted like usageCut.
	positions map[usageKey]uint64
	// backlog is set once places has outgrown a batch, so that its memory is let go.
	backlog bool
}

type usageKey struct {
	member                 model.MemberID
	infoHash               model.InfoHash
	upPercent, downPercent model.Percent
	siteID                 uint64
	endpoint               bool
}

func (u *Usage) key() usageKey {
	return usageKey{u.Member, u.InfoHash, u.UpPercent, u.DownPercent, u.SiteID, u.Endpoint.Address != 0}
}

type queuedFinding struct {
	*evidence.Finding
	afterUsage uint64 // it may leave once usageCut has reached this
}

func (f *queuedFinding) Code(c *codec.Coder) {
	if c.Decoding() {
		f.Finding = new(evidence.Finding)
	}
	f.Finding.Code(c)
	codec.Uint(c, &f.afterUsage)
}

func (q *queue) Code(c *codec.Coder) {
	codec.Uint(c, &q.seq)
	codec.Bulk(c, &q.sealed)
	codec.Bulk(c, &q.usage)
	codec.Uint(c, &q.usageCut)
	codec.Immutable(c, &q.findings)
	codec.Slice(c, &q.outages)
	if c.AtLevel(3) {
		q.confirmed.Code(c)
	}
	if c.Decoding() {
		q.positions = make(map[usageKey]uint64, len(q.usage))
		for i := range q.usage {
			q.positions[q.usage[i].key()] = q.usageCut + uint64(i)
		}
	}
}

func (q *queue) waiting() int { return len(q.usage) + len(q.findings) + len(q.outages) }

func (q *queue) addUsage(u *Usage) {
	key := u.key()
	if position, ok := q.positions[key]; ok {
		sum := &q.usage[position-q.usageCut]
		sum.Uploaded = model.Add(sum.Uploaded, u.Uploaded)
		sum.Downloaded = model.Add(sum.Downloaded, u.Downloaded)
		sum.Recharged = model.Add(sum.Recharged, u.Recharged)
		sum.Snatches = model.Add(sum.Snatches, u.Snatches)
		sum.SeededMs = model.Add(sum.SeededMs, u.SeededMs)
		sum.TokenSpent = sum.TokenSpent || u.TokenSpent
		latest, moved := sum.Endpoint.Then(u.Endpoint)
		sum.Endpoint, sum.Moved = latest, sum.Moved || moved
		return
	}
	if q.positions == nil {
		q.positions = map[usageKey]uint64{}
	}
	q.positions[key] = q.usageCut + uint64(len(q.usage))
	q.usage = append(q.usage, *u)
}

// seal takes the next batch from what is waiting.
func (q *queue) seal(source fsm.Group) Batch {
	q.seq++
	batch := Batch{Source: source, Seq: q.seq, After: q.after, Outages: q.outages}
	q.after, q.outages = BatchID{}, nil

	n := min(len(q.usage), BatchUsageMax)
	batch.Usage, q.usage = q.usage[:n:n], q.usage[n:]
	q.usageCut += uint64(n)
	switch {
	case len(q.usage) > 0:
		q.backlog = true
		for i := range batch.Usage {
			delete(q.positions, batch.Usage[i].key())
		}
	case q.backlog:
		q.usage, q.positions, q.backlog = nil, nil, false
	case n > 0:
		q.usage = make([]Usage, 0, n+n/4)
		clear(q.positions)
	}
	batch.Findings = q.takeFindings()
	return batch
}

// takeFindings removes a batch's worth of the findings whose usage has left.
func (q *queue) takeFindings() (taken []evidence.Finding) {
	n := 0
	for n < min(len(q.findings), BatchFindingsMax) && q.findings[n].afterUsage <= q.usageCut {
		n++
	}
	taken = slices.Grow(taken, n)
	for _, f := range q.findings[:n] {
		taken = append(taken, *f.Finding)
	}
	q.findings = q.findings[n:]
	if len(q.findings) == 0 {
		q.findings = nil
	}
	return taken
}
