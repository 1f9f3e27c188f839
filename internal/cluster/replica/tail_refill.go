package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// After a restart a tail begins at each group's snapshot. A node fetches the rest from the
// others, or a rolling restart would lose the entries that an absent backup has yet to read.

// keptOf returns what the tail has of a replica, which may be no entry.
func (h *Host) keptOf(r *replica) *groupTail {
	if kept := h.tail.groups[r.group.name]; kept != nil && kept.last() == r.handedStamp() {
		return kept
	}
	return &groupTail{base: r.handedStamp()}
}

// TailStarts returns the entry that the tail follows, for each group that this node holds.
func (h *Host) TailStarts() map[fsm.Group]fsm.Stamp {
	starts := map[fsm.Group]fsm.Stamp{}
	for _, g := range h.groups {
		if g.replica != nil && g.name != fsm.Roster && g.replica.trust() >= BelowFloor {
			starts[g.name] = h.keptOf(g.replica).base
		}
	}
	return starts
}

// ReadTailThrough returns all that the tail has up to those entries, if a backup follows the cluster.
func (h *Host) ReadTailThrough(ends map[fsm.Group]fsm.Stamp) (found []Excerpt) {
	for _, g := range h.groups {
		kept, end := h.tail.groups[g.name], ends[g.name].Index
		if h.awake < h.tail.followedUntil && kept != nil && kept.base.Index < end && end <= kept.last().Index {
			found = append(found, Excerpt{Group: g.name, Finding: Continued, After: kept.base, Entries: slices.Clone(kept.entries[:end-kept.base.Index])})
		}
	}
	return found
}

// RefillTail puts what another node's ReadTailThrough has given before this node's entries, where it fits.
func (h *Host) RefillTail(earlier []Excerpt) {
	t := &h.tail
	for _, x := range earlier {
		g := h.groupByName[x.Group]
		if g == nil || g.replica == nil || h.keptOf(g.replica).base != x.Last() {
			continue
		}
		kept, nowMs := h.keptOf(g.replica), h.KeepTail()
		if t.groups == nil {
			t.groups = map[fsm.Group]*groupTail{}
		}
		t.groups[x.Group], kept.base, kept.entries = kept, x.After, slices.Concat(x.Entries, kept.entries)
		for i := range x.Entries {
			age := time.Duration(min(max(0, nowMs-x.Entries[i].AtMs), tailAgeMax.Milliseconds())) * time.Millisecond
			t.arrivals, t.bytes = append(t.arrivals, tailArrival{kept, h.awake - age}), t.bytes+x.Entries[i].Bytes()
		}
	}
	slices.SortFunc(t.arrivals, func(a, b tailArrival) int { return cmp.Compare(a.at, b.at) })
}
