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
	row         rowID
	weight      int32 // that of its buffer, while that is in its body
}

// schedule is the heap of a table's swarms at one stage, the one with the oldest pending window first.
// Each one's row has that stage, and the slot of its entry. Finalization never looks at the others.
type schedule struct {
	table   *table
	entries []scheduled
}

func (t *table) at(stage stage) *schedule {
	d := &t.schedules[stage-1]
	d.table = t
	return d
}

func (t *table) entryOf(r *row) *scheduled { return &t.at(r.stage()).entries[r.slot] }

func (d *schedule) Len() int { return len(d.entries) }

func (d *schedule) Less(i, j int) bool { return d.entries[i].pendingAtMs < d.entries[j].pendingAtMs }

func (d *schedule) Swap(i, j int) {
	e := d.entries
	e[i], e[j] = e[j], e[i]
	d.table.row(e[i].row).slot, d.table.row(e[j].row).slot = int32(i), int32(j)
}

func (d *schedule) Push(item any) {
	sw, _ := item.(*Swarm)
	d.table.row(sw.row).slot = int32(len(d.entries))
	d.entries = append(d.entries, scheduled{pendingAtMs: sw.pendingAtMs, row: sw.row})
}

func (d *schedule) Pop() any {
	d.entries = d.entries[:len(d.entries)-1]
	return nil
}

// visit calls f, in no order and until it returns false, for the swarms that are
// pending at or before atMs. It changes nothing, so that queries can use it.
func (d *schedule) visit(atMs int64, f func(*scheduled) bool) { d.visitThrough(&atMs, f) }

// visitThrough is visit for a time that f may lower.
func (d *schedule) visitThrough(atMs *int64, f func(*scheduled) bool) {
	var walk func(slot int) bool
	walk = func(slot int) bool {
		if slot >= len(d.entries) || d.entries[slot].pendingAtMs > *atMs {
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
	if sw.takeBuffer(); sw.Buffer != nil {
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
	t, r := s.table, s.table.row(sw.row)
	if r.stage() != stageNone {
		heap.Remove(t.at(r.stage()), int(r.slot))
	}
	if r.state, sw.stage, sw.pendingAtMs = r.state&^stageBits|rowState(to), to, atMs; to != stageNone {
		heap.Push(t.at(to), sw)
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
	// A period's windows all fall due at once, so the first usually spares the walk over the others.
	throughMs := window.LagsOverThroughMs(0, &s.Clock, &s.Policy)
	for _, stage := range []stage{stageOpen, stageSealed} {
		s.table.at(stage).visitThrough(&throughMs, func(entry *scheduled) bool {
			buffer := s.table.bufferOf(s.table.row(entry.row))
			if buffer == nil {
				if entry.pendingAtMs >= oldestPackedMs {
					return true
				}
				oldestPackedMs, buffer = entry.pendingAtMs, s.swarmAt(entry.row).Buffer
			}
			lagMs = max(lagMs, buffer.LagMs(&s.Clock, &s.Policy))
			throughMs = window.LagsOverThroughMs(lagMs, &s.Clock, &s.Policy)
			return true
		})
	}
	return lagMs
}
