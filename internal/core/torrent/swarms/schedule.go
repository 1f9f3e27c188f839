package swarms

import (
	"container/heap"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/window"
)

// stage says how far a swarm's oldest window has come.
type stage uint8

const (
	stageNone stage = iota // every window is final
	stageOpen
	stageSealed
)

// scheduled is a swarm's entry in a schedule.
type scheduled struct {
	pendingAtMs int64
	row         rowNumber
	weight      int32 // that of its buffer, while the swarm is packed
}

// schedule is the heap of a queue's swarms at one stage, the one with the oldest pending window first.
// Each one's row has that stage, and the slot of its entry. Finalization never looks at the others.
type schedule struct {
	queue   *swarmQueue
	entries []scheduled
}

func (q *swarmQueue) at(stage stage) *schedule {
	d := &q.schedules[stage-1]
	d.queue = q
	return d
}

// pending counts the swarms with a window that is not final.
func (q *swarmQueue) pending() int { return q.at(stageOpen).Len() + q.at(stageSealed).Len() }

func (q *swarmQueue) entryOf(r *row) *scheduled { return &q.at(r.stage).entries[r.slot] }

func (d *schedule) Len() int { return len(d.entries) }

func (d *schedule) Less(i, j int) bool { return d.entries[i].pendingAtMs < d.entries[j].pendingAtMs }

func (d *schedule) Swap(i, j int) {
	e := d.entries
	e[i], e[j] = e[j], e[i]
	d.queue.row(e[i].row).slot, d.queue.row(e[j].row).slot = int32(i), int32(j)
}

func (d *schedule) Push(item any) {
	sw, _ := item.(*Swarm)
	d.queue.row(sw.row).slot = int32(len(d.entries))
	d.entries = append(d.entries, scheduled{pendingAtMs: sw.pendingAtMs, row: sw.row})
}

func (d *schedule) Pop() any {
	d.entries = d.entries[:len(d.entries)-1]
	return nil
}

// visit calls f, in no order and until it returns false, for the swarms that are
// pending at or before atMs. It changes nothing, so that queries can use it.
func (d *schedule) visit(atMs int64, f func(*scheduled) bool) {
	var walk func(slot int) bool
	walk = func(slot int) bool {
		if slot >= len(d.entries) || d.entries[slot].pendingAtMs > atMs {
			return true
		}
		return f(&d.entries[slot]) && walk(2*slot+1) && walk(2*slot+2)
	}
	walk(0)
}

// Reschedule files a swarm after a change to its buffer.
func (s *Store) Reschedule(sw *Swarm) {
	var to stage
	var atMs int64
	if sw.Buffer != nil {
		var pending bool
		if atMs, pending = sw.Buffer.PendingAtMs(); pending {
			to = stageOpen
		}
		if sw.Buffer.Sealed() != nil {
			to = stageSealed
		}
	}
	if to == sw.stage && atMs == sw.pendingAtMs {
		return
	}
	q, r := s.sweepQueue, s.sweepQueue.row(sw.row)
	if r.stage != stageNone {
		heap.Remove(q.at(r.stage), int(r.slot))
	}
	if r.stage, sw.stage, sw.pendingAtMs = to, to, atMs; to != stageNone {
		heap.Push(q.at(to), sw)
	}
}

// NoteClaim files a swarm whose buffer has got a claim that ends at a time.
func (s *Store) NoteClaim(sw *Swarm, toMs int64) {
	if sw.stage == stageNone || toMs < sw.pendingAtMs {
		s.Reschedule(sw)
	}
}

// FinalizationLagMs returns how long the oldest window that could be final has waited.
func (s *Store) FinalizationLagMs() (lagMs int64) {
	oldestPackedMs := int64(math.MaxInt64) // no later packed swarm lags more
	for _, stage := range []stage{stageOpen, stageSealed} {
		s.sweepQueue.at(stage).visit(window.DueThroughMs(&s.Clock, &s.Policy), func(entry *scheduled) bool {
			if !s.sweepQueue.row(entry.row).unpacked {
				if entry.pendingAtMs >= oldestPackedMs {
					return true
				}
				oldestPackedMs = entry.pendingAtMs
			}
			lagMs = max(lagMs, s.swarmAt(entry.row).Buffer.LagMs(&s.Clock, &s.Policy))
			return true
		})
	}
	return lagMs
}
