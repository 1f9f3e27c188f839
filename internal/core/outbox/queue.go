package outbox

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// queue is what one destination has yet to confirm. While that is down, usage
// grows with the number of active peers and not with time.
type queue struct {
	seq      uint64 // of the last frozen batch
	frozen   []Batch
	usage    []Usage
	usageCut uint64 // how many usages were ever frozen
	findings []queuedFinding
	outages  []model.Period

	// places holds the position of each waiting usage, counted like usageCut.
	places map[usageKey]uint64
}

type usageKey struct {
	member                 model.MemberID
	infoHash               model.InfoHash
	upPercent, downPercent uint16
}

func (u *Usage) key() usageKey { return usageKey{u.Member, u.InfoHash, u.UpPercent, u.DownPercent} }

type queuedFinding struct {
	score.Finding
	afterUsage uint64 // it may leave once usageCut has reached this
}

func (f *queuedFinding) Code(c *codec.Coder) {
	f.Finding.Code(c)
	codec.Uint(c, &f.afterUsage)
}

func (q *queue) Code(c *codec.Coder) {
	codec.Uint(c, &q.seq)
	codec.Bulk(c, &q.frozen)
	codec.Bulk(c, &q.usage)
	codec.Uint(c, &q.usageCut)
	codec.Bulk(c, &q.findings)
	codec.Slice(c, &q.outages)
	if c.Decoding() {
		q.places = make(map[usageKey]uint64, len(q.usage))
		for i := range q.usage {
			q.places[q.usage[i].key()] = q.usageCut + uint64(i)
		}
	}
}

func (q *queue) waiting() int { return len(q.usage) + len(q.findings) + len(q.outages) }

func (q *queue) addUsage(u *Usage) {
	key := u.key()
	if place, ok := q.places[key]; ok {
		sum := &q.usage[place-q.usageCut]
		sum.Uploaded = model.Add(sum.Uploaded, u.Uploaded)
		sum.Downloaded = model.Add(sum.Downloaded, u.Downloaded)
		sum.Snatches = model.Add(sum.Snatches, u.Snatches)
		sum.SeededMs = model.Add(sum.SeededMs, u.SeededMs)
		return
	}
	if q.places == nil {
		q.places = map[usageKey]uint64{}
	}
	q.places[key] = q.usageCut + uint64(len(q.usage))
	q.usage = append(q.usage, *u)
}

// freeze takes the next batch from what is waiting.
func (q *queue) freeze(source machine.Group) Batch {
	q.seq++
	batch := Batch{Source: source, Seq: q.seq, Outages: q.outages}
	q.outages = nil

	n := min(len(q.usage), BatchUsageMax)
	batch.Usage, q.usage = q.usage[:n:n], q.usage[n:]
	q.usageCut += uint64(n)
	if len(q.usage) == 0 {
		// Sized for as much again, which also lets go of a backlog's memory.
		q.usage, q.places = make([]Usage, 0, n), make(map[usageKey]uint64, n)
	} else {
		for i := range batch.Usage {
			delete(q.places, batch.Usage[i].key())
		}
	}

	for len(q.findings) > 0 && q.findings[0].afterUsage <= q.usageCut && len(batch.Findings) < BatchFindingsMax {
		batch.Findings = append(batch.Findings, q.findings[0].Finding)
		q.findings = q.findings[1:]
	}
	if len(q.findings) == 0 {
		q.findings = nil
	}
	return batch
}
