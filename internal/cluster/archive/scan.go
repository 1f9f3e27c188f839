package archive

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Scan implements fsm.Archive. It lays the buffer over Pebble's rows, and never waits for a
// spill: that may itself be waiting for the lane or the disk, and the group's announces wait for a scan.
func (g *Group) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	g.Commit()
	if err := g.store.Err(); err != nil {
		return err
	}
	if !g.Complete() {
		return ErrIncomplete
	}
	for {
		// A write that is spilled between these two steps is in both, and so is never missed.
		g.mu.Lock()
		latest := g.buffer.find(from, to)
		g.mu.Unlock()
		whole := bytes.Equal(latest.to, to)
		if !whole {
			g.startSpill() // so that a reader's further pages search less
		}
		if more, err := g.scanUnder(&latest, from, visit); whole || !more || err != nil {
			return err
		}
		from = latest.to
	}
}

// overlay is what a buffer has changed in a range of keys.
type overlay struct {
	to []byte // where the range ends
	// puts has the latest write of each key, unless that was deleted afterwards. Like deletes, it is in order of key.
	puts, deletes []write
}

// foundMax is about as many writes as are sorted in a tenth of a millisecond.
const foundMax = 1024

// find returns the overlay of [from, to) or, if that has many keys, of its start.
func (b *buffer) find(from, to []byte) overlay {
	o := overlay{to: to}
	first, last := headOf(from), headOf(to)
	for i, h := range b.heads {
		switch w := &b.writes[i]; {
		case last.less(h):
		case b.deletes > 0 && w.nthDelete > 0:
			if bytes.Compare(w.key(), o.to) < 0 && bytes.Compare(w.value(), from) > 0 {
				o.puts = slices.DeleteFunc(o.puts, func(put write) bool { return put.within(w.key(), w.value()) })
				o.deletes = append(o.deletes, *w)
			}
		case !h.less(first) && w.within(from, o.to):
			if o.puts = append(o.puts, *w); len(o.puts) == 2*foundMax {
				o.settle()
				last = headOf(o.to)
			}
		}
	}
	o.settle()
	slices.SortFunc(o.deletes, compareKeys)
	return o
}

// settle sorts the puts, drops those that later ones have replaced, and ends the range after foundMax of them.
func (o *overlay) settle() {
	slices.Reverse(o.puts)
	slices.SortStableFunc(o.puts, compareKeys)
	o.puts = slices.CompactFunc(o.puts, func(a, b write) bool { return bytes.Equal(a.key(), b.key()) })
	if len(o.puts) > foundMax {
		o.puts, o.to = o.puts[:foundMax], o.puts[foundMax].key()
	}
}

func compareKeys(a, b write) int { return bytes.Compare(a.key(), b.key()) }

func (w *write) within(from, to []byte) bool {
	return bytes.Compare(w.key(), from) >= 0 && bytes.Compare(w.key(), to) < 0
}

// scanUnder merges an overlay with the stored rows that it has left, and reports whether visit wants more.
func (g *Group) scanUnder(o *overlay, from []byte, visit func(key, value []byte) bool) (more bool, err error) {
	puts, more := o.puts, true
	scanUpTo := func(to []byte) {
		if bytes.Compare(to, o.to) > 0 {
			to = o.to
		}
		if err != nil || !more || bytes.Compare(from, to) >= 0 {
			return
		}
		err = g.scanStored(from, to, func(key, value []byte) bool {
			replaced := false
			for ; more && len(puts) > 0 && bytes.Compare(puts[0].key(), key) <= 0; puts = puts[1:] {
				more, replaced = visit(puts[0].key(), puts[0].value()), bytes.Equal(puts[0].key(), key)
			}
			more = more && (replaced || visit(key, value))
			return more
		})
	}
	for _, deleted := range o.deletes {
		if scanUpTo(deleted.key()); bytes.Compare(deleted.value(), from) > 0 {
			from = deleted.value()
		}
	}
	scanUpTo(o.to)
	for i := 0; err == nil && more && i < len(puts); i++ {
		more = visit(puts[i].key(), puts[i].value())
	}
	return more, err
}

func (g *Group) rowsBetween(from, to []byte) (*pebble.Iterator, error) {
	lower, upper := g.keys.bound(nil, from), g.keys.bound(nil, to)
	return g.store.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: blocksBetween(lower, upper)})
}

func (g *Group) scanStored(from, to []byte, visit func(key, value []byte) bool) error {
	iter, err := g.rowsBetween(from, to)
	if err != nil {
		return err
	}
	var key, previous []byte
	for valid, first := iter.First(), true; valid; valid, first = iter.Next(), false {
		key, previous = appendStateMachineKey(previous[:0], iter.Key()), key
		if !first && bytes.Equal(key, previous) {
			continue // an older version
		}
		value, err := iter.ValueAndErr()
		if err != nil || !visit(key, value) {
			break // Close returns the error
		}
	}
	return g.store.readEnded(iter.Close())
}
