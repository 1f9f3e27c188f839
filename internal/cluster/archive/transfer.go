package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// An export is a run of records, each a page of stored keys and values in key
// order, and then an empty record. The order puts the journal before the data,
// so the receiver deletes first and then adds what has survived.
const (
	pageBytes    = 256 << 10
	pageBytesMax = 1 << 30 // a page is larger than pageBytes by at most one value
)

// ErrDeletedSince ends an exact Export that might lack something.
var ErrDeletedSince = errors.New("a later entry has deleted from the archive")

var errForeignKey = errors.New("a transfer holds a key of no known shape")

// Span is the entries in (After, Through].
type Span struct {
	After, Through uint64
	// Exact fails the Export if an entry after Through has deleted anything.
	Exact bool
}

// Since is the Span of all entries after a mark.
func Since(mark uint64) Span { return Span{After: mark, Through: math.MaxUint64} }

// Export writes the committed changes of a span of entries, less what has been
// deleted since. Any goroutine may call it.
func (g *Group) Export(w io.Writer, span Span) error {
	if err := g.ExportPart(w, span); err != nil {
		return err
	}
	return disk.WriteRecord(w, nil)
}

// ExportPart is Export without the closing record, so that an Export of later entries can follow.
func (g *Group) ExportPart(w io.Writer, span Span) error {
	view, err := g.view(span.After)
	if err != nil {
		return err
	}
	return errors.Join(writePages(w, view.iter, span), view.Close())
}

// View is a group's history as it was at one moment, whatever is deleted later.
type View struct {
	store *Store
	iter  *pebble.Iterator
}

// View returns the committed history. It must be closed before the Store is.
func (g *Group) View() (*View, error) { return g.view(0) }

func (g *Group) view(after uint64) (*View, error) {
	if g.spill(nil) != nil {
		return nil, g.store.Err()
	}
	iter, err := g.changesAfter(after)
	if err != nil {
		return nil, err
	}
	// A Store that has failed drops commits while the machines go on, so its history ends early.
	if err := g.store.Err(); err != nil {
		return nil, errors.Join(err, iter.Close())
	}
	return &View{g.store, iter}, nil
}

// Export is Group.Export for the entries up to one.
func (v *View) Export(w io.Writer, through uint64) error {
	if err := cmp.Or(writePages(w, v.iter, Span{Through: through}), v.iter.Error()); err != nil {
		return err
	}
	return disk.WriteRecord(w, nil)
}

// Close releases the view.
func (v *View) Close() error { return v.store.readEnded(v.iter.Close()) }

// changesAfter visits at least the keys written after an entry, and the mark.
func (g *Group) changesAfter(index uint64) (*pebble.Iterator, error) {
	from, to := g.keys.bounds()
	return g.store.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to, PointKeyFilters: blocksAfter(min(index, markIndex-1))})
}

func writePages(w io.Writer, iter *pebble.Iterator, span Span) error {
	page := codec.Encoder(nil)
	for valid := iter.First(); valid; valid = iter.Next() {
		key := iter.Key()
		index, isMark := indexOf(key), key[groupBytes] == sectionMark
		if span.Exact && index > span.Through && key[groupBytes] == sectionJournal {
			return ErrDeletedSince
		}
		if !isMark && (index <= span.After || index > span.Through) {
			continue
		}
		value, err := iter.ValueAndErr()
		if err != nil {
			return err
		}
		if isMark {
			mark, gap, err := decodeMark(value)
			if err == nil && gap > span.After {
				err = ErrIncomplete
			}
			if err != nil {
				return err
			}
			value = encodeMark(min(mark, span.Through), 0)
		}
		codec.Borrowed(&page, &key)
		codec.Borrowed(&page, &value)
		if len(page.Buffer()) >= pageBytes {
			if err := disk.WriteRecord(w, page.Buffer()); err != nil {
				return err
			}
			page = codec.Encoder(page.Buffer()[:0])
		}
	}
	if len(page.Buffer()) == 0 {
		return nil
	}
	return disk.WriteRecord(w, page.Buffer())
}

// record is one key of an export. Its slices are valid until the next page is read.
type record struct {
	key, value []byte
	deleted    deletion // if it is of the journal
}

func (r *record) section() byte { return r.key[groupBytes] }

// exportReader parses an export. Whatever it accepts, Import can apply.
type exportReader struct {
	from    io.Reader
	keys    keyspace
	page    []byte
	records []record
	mark    uint64 // the highest so far
}

// eachPage visits every page's records, the mark apart, and requires the closing record.
func (e *exportReader) eachPage(visit func([]record) error) (err error) {
	for err == nil {
		if e.page, err = disk.ReadRecord(e.from, e.page, pageBytesMax); err != nil || len(e.page) == 0 {
			return err
		}
		if err = e.parsePage(); err == nil {
			err = visit(e.records)
		}
	}
	return err
}

func (e *exportReader) parsePage() (err error) {
	e.records = e.records[:0]
	for c := codec.Decoder(e.page); len(c.Buffer()) > 0 && err == nil; {
		var r record
		codec.Borrowed(&c, &r.key)
		codec.Borrowed(&c, &r.value)
		if c.Err() != nil || !e.keys.owns(r.key) {
			return errForeignKey
		}
		switch r.section() {
		case sectionMark:
			var mark uint64
			mark, _, err = decodeMark(r.value)
			e.mark = max(e.mark, mark)
			continue
		case sectionJournal:
			err = codec.Decode(r.value, &r.deleted)
		}
		e.records = append(e.records, r)
	}
	return err
}

// Check reads an export of a group's history up to an entry, as Import would, and keeps nothing.
// It passes the machine's keys to found, unless that is nil.
func Check(r io.Reader, group fsm.Group, through uint64, found func(key []byte)) error {
	export := exportReader{from: r, keys: keyspace(group)}
	var key []byte
	err := export.eachPage(func(records []record) error {
		for i := 0; i < len(records) && found != nil; i++ {
			if records[i].section() == sectionData {
				key = appendStateMachineKey(key[:0], records[i].key)
				found(key)
			}
		}
		return nil
	})
	if err == nil && export.mark > through {
		err = fmt.Errorf("the history reaches entry %d, and should end by %d", export.mark, through)
	}
	return err
}

// Deletions reads an export, and passes on the first key of each range that its entries have deleted.
func Deletions(r io.Reader, group fsm.Group, deleted func(from []byte)) error {
	export := exportReader{from: r, keys: keyspace(group)}
	return export.eachPage(func(records []record) error {
		for i := range records {
			if records[i].section() == sectionJournal {
				deleted(records[i].deleted.from)
			}
		}
		return nil
	})
}
