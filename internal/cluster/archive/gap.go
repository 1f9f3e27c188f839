package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// ErrIncomplete refuses a read of history that has a gap.
var ErrIncomplete = fmt.Errorf("%w: this node is fetching the shard's history again", fsm.ErrUnavailable)

var errSourceBehind = errors.New("that copy of the history ends before the gap does")

// Require makes the archive reach a mark that it once had. If it does not, all
// history up to there becomes a gap, and the machine can write on from that mark.
func (g *Group) Require(mark uint64) error {
	if g.Mark() >= mark { // as it nearly always is, so that this waits for no spill
		return nil
	}
	defer g.lockBoth()()
	if g.mark >= mark {
		return nil
	}
	return g.reset(mark)
}

// Complete reports whether the history has no gap. Any goroutine may call it.
func (g *Group) Complete() bool { return g.gap.Load() == 0 }

// Gap returns the entry up to which history is missing, or zero. Any goroutine may call it.
func (g *Group) Gap() uint64 { return g.gap.Load() }

// Fill closes the gap from an Export of another copy's whole history, while the machine
// goes on writing. It takes the keys written up to the gap's end, except those that a
// later entry has deleted here. A Fill that breaks off leaves the gap open.
func (g *Group) Fill(r io.Reader) error { return g.FillAfter(r, 0) }

// FillAfter is Fill from an Export of the entries after one, where the gap then ends.
func (g *Group) FillAfter(r io.Reader, after uint64) error {
	g.storing.Lock()
	f := filler{Group: g, after: after, end: g.gap.Load(), clearsAtStart: g.clears}
	g.storing.Unlock()
	f.unreadJournal = g.keys.journal(f.end+1, 0)
	export := exportReader{from: r, keys: g.keys}
	add := func(records []record, last bool) error {
		if export.mark < f.end { // the mark comes first
			return errSourceBehind
		}
		return f.add(records, last)
	}
	if err := export.eachPage(func(records []record) error { return add(records, false) }); err != nil {
		return err
	}
	return add(nil, true)
}

type filler struct {
	*Group
	after, end, clearsAtStart uint64
	// deleted holds the stored keys that entries after the gap have deleted, as far as
	// the journal has been read. The journal only ever grows at its end.
	deleted       rangeSet
	unreadJournal []byte
}

// add commits under the Group's lock, so each delete is either in the journal by
// then or is spilled later and removes the key itself.
func (f *filler) add(records []record, last bool) error {
	f.storing.Lock()
	defer f.storing.Unlock()
	if f.clears != f.clearsAtStart {
		return ErrOvertaken
	}
	err := f.readJournal()
	batch := f.store.db.NewBatch()
	for i := range records {
		if r := &records[i]; indexOf(r.key) <= f.end && !f.deleted.covers(r.key) {
			err = errors.Join(err, batch.Set(r.key, r.value, nil))
		}
	}
	if err != nil {
		return errors.Join(err, batch.Close())
	}
	if last {
		f.gap.Store(min(f.after, f.end))
	}
	return f.commit(batch, f.stored.mark)
}

func (f *filler) readJournal() error {
	iter, err := f.store.db.NewIter(&pebble.IterOptions{LowerBound: f.unreadJournal, UpperBound: f.keys.section(nil, sectionData)})
	if err != nil {
		return err
	}
	for valid := iter.First(); valid; valid = iter.Next() {
		var d deletion
		if err := codec.Decode(iter.Value(), &d); err != nil {
			return errors.Join(err, iter.Close())
		}
		f.deleted.add(f.keys.bound(nil, d.from), f.keys.bound(nil, d.to))
		f.unreadJournal = fsm.KeyAfter(iter.Key())
	}
	return f.store.readEnded(iter.Close())
}

// rangeSet is a union of half-open ranges of keys, kept sorted and disjoint.
type rangeSet []deletion

func (s *rangeSet) add(from, to []byte) {
	ranges := *s
	first := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].to, from) >= 0 })
	end := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].from, to) > 0 })
	if first < end && bytes.Compare(ranges[first].from, from) < 0 {
		from = ranges[first].from
	}
	if first < end && bytes.Compare(ranges[end-1].to, to) > 0 {
		to = ranges[end-1].to
	}
	*s = slices.Replace(ranges, first, end, deletion{from, to})
}

func (s *rangeSet) covers(key []byte) bool {
	ranges := *s
	i := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].to, key) > 0 })
	return i < len(ranges) && bytes.Compare(ranges[i].from, key) <= 0
}
