package torrent

import "container/heap"

// schedule is a heap of swarms, the one with the oldest pending window first.
// Idle swarms are in none, so finalization never looks at them.
type schedule []*swarm

func (q schedule) Len() int { return len(q) }

func (q schedule) Less(i, j int) bool { return q[i].pendingAtMs < q[j].pendingAtMs }

func (q schedule) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].slot, q[j].slot = i, j
}

func (q *schedule) Push(item any) {
	sw, _ := item.(*swarm)
	sw.schedule, sw.slot = q, len(*q)
	*q = append(*q, sw)
}

func (q *schedule) Pop() any {
	last := len(*q) - 1
	sw := (*q)[last]
	sw.schedule, (*q)[last] = nil, nil
	*q = (*q)[:last]
	return sw
}

// visit calls f, in no order and until it returns false, for the swarms that are
// pending at or before atMs. It changes nothing, so that queries can use it.
func (q schedule) visit(atMs int64, f func(*swarm) bool) {
	var walk func(slot int) bool
	walk = func(slot int) bool {
		return slot >= len(q) || q[slot].pendingAtMs > atMs || f(q[slot]) && walk(2*slot+1) && walk(2*slot+2)
	}
	walk(0)
}

// reschedule files a swarm after a change to its buffer.
func (s *Shard) reschedule(sw *swarm) {
	var to *schedule
	var atMs int64
	if sw.buffer != nil {
		var pending bool
		atMs, pending = sw.buffer.PendingAtMs()
		if pending {
			to = &s.open
		}
		if sw.buffer.Sealed() != nil {
			to = &s.snapshotted
		}
	}
	if to == sw.schedule && atMs == sw.pendingAtMs {
		return
	}
	if sw.schedule != nil {
		heap.Remove(sw.schedule, sw.slot)
	}
	sw.pendingAtMs = atMs
	if to != nil {
		heap.Push(to, sw)
	}
}
