package announcelog

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// slot is an Entry in 48 bytes, without a pointer.
type slot struct {
	stamp             stamp
	uploaded, counted int64
	hash              model.InfoHash
	next              uint16 // the member's next entry, or the next free slot
	cause             model.Cause
	detail            uint8
}

// stamp holds a time in microseconds, and below it a redirect's bit and the event.
type stamp int64

const (
	redirectedBit = 1 << 3
	microsShift   = 4
)

func stampOf(e *Entry) stamp {
	s := stamp(e.AtMicros)<<microsShift | stamp(e.Event)%redirectedBit
	if e.Redirected {
		s |= redirectedBit
	}
	return s
}

func (s stamp) micros() int64      { return int64(s >> microsShift) }
func (s stamp) event() model.Event { return model.Event(s % redirectedBit) }
func (s stamp) redirected() bool   { return s&redirectedBit != 0 }

type bounds struct {
	slots, depthMin, depthMax int
	addressed                 bool // whether its table has addresses
}

// table shares a bounded number of slots evenly between members.
//
// Invariants: each slot is in one member's queue or among the free ones, and each queue has from one to depth slots.
// When none is left, makeRoom lowers the depth, and below depthMin forgets the members that were heard longest ago.
// So no member's flood costs another more than its share.
type table struct {
	limits bounds
	depth  int
	slots  []slot
	// addresses is by slot, and apart so that acknowledged announces take no room for one.
	addresses []address
	// rows is open-addressed, since a map would miss the cache several times for each announce.
	rows []row
	free queue
}

type queue struct{ oldest, newest, length uint16 }

// row is free while its queue is empty.
type row struct {
	member model.MemberID
	queue
}

func newTable(limits bounds) table {
	return table{limits: limits, depth: limits.depthMax, rows: make([]row, 1)}
}

func (t *table) push(q *queue, i uint16) {
	if q.length == 0 {
		q.oldest = i
	} else {
		t.slots[q.newest].next = i
	}
	q.newest = i
	q.length++
}

func (t *table) pop(q *queue) uint16 {
	i := q.oldest
	if q.length--; q.length > 0 {
		q.oldest = t.slots[i].next
	}
	return i
}

// home is where the search for a member's row begins.
func (t *table) home(member model.MemberID) uint64 {
	i, _ := bits.Mul64(model.Mix(uint64(member)), uint64(len(t.rows)))
	return i
}

// find returns a member's row, or else the free one that it would take.
func (t *table) find(member model.MemberID) *row {
	i := t.home(member)
	for t.rows[i].length != 0 && t.rows[i].member != member {
		if i++; i == uint64(len(t.rows)) {
			i = 0
		}
	}
	return &t.rows[i]
}

// rehash sizes the rows for the slots, and closes the gaps of those that were emptied.
func (t *table) rehash() {
	before := t.rows
	t.rows = make([]row, cap(t.slots)*5/4+1)
	for _, r := range before {
		if r.length != 0 {
			*t.find(r.member) = r
		}
	}
}

// add returns the slot that the entry has taken.
func (t *table) add(member model.MemberID, entry *slot) uint16 {
	r := t.find(member)
	if t.free.length == 0 && int(r.length) < t.depth {
		t.makeRoom()
		r = t.find(member)
	}
	from := &t.free
	if int(r.length) == t.depth {
		from = &r.queue
	}
	i := t.pop(from)
	r.member, t.slots[i] = member, *entry
	t.push(&r.queue, i)
	return i
}

// makeRoom adds slots or, at the limit, frees an eighth of them, so that it is seldom needed.
func (t *table) makeRoom() {
	defer t.rehash()
	if had := len(t.slots); had < t.limits.slots {
		t.slots = append(make([]slot, 0, min(4*had+4, t.limits.slots)), t.slots...)
		for t.slots = t.slots[:cap(t.slots)]; had < len(t.slots); had++ {
			t.push(&t.free, uint16(had))
		}
		if t.limits.addressed {
			t.addresses = append(t.addresses, make([]address, len(t.slots)-len(t.addresses))...)
		}
		return
	}
	enough := func() bool { return int(t.free.length) >= t.limits.slots/8 }
	for !enough() && t.depth > t.limits.depthMin {
		t.depth = max(t.depth*3/4, t.limits.depthMin)
		for i := range t.rows {
			t.trim(&t.rows[i].queue, t.depth)
		}
	}
	if enough() {
		return
	}
	t.rows = slices.DeleteFunc(t.rows, func(r row) bool { return r.length == 0 })
	slices.SortFunc(t.rows, func(a, b row) int { return cmp.Compare(t.slots[a.newest].stamp, t.slots[b.newest].stamp) })
	for i := 0; !enough(); i++ {
		t.trim(&t.rows[i].queue, 0)
	}
}

func (t *table) trim(q *queue, depth int) {
	for int(q.length) > depth {
		t.push(&t.free, t.pop(q))
	}
}
