package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

// An export is sorted already. So once runBytesMin of rows have come in order, the rest of that run is made into tables
// of tableBytes, which Pebble takes as they are. That costs a third of what its memtables do, and
// does not wait for the one goroutine that flushes them. A table takes five syncs, which a short run is not worth.
const (
	runBytesMin = 1 << 20
	tableBytes  = 16 << 20
)

// importSuffix ends the name of a table that Pebble has yet to take.
const importSuffix = ".import"

// ErrOvertaken ends an Import during which the replica itself wrote, or left.
var ErrOvertaken = errors.New("the archive changed during a transfer")

// Import applies an Export that was made after this archive's mark, from.
//
// The mark moves only at the end. An Import that breaks off has applied some of
// what follows the mark, and both the log and another Import apply all of that
// again in order, so either converges.
func (g *Group) Import(r io.Reader, from uint64) error {
	g.storing.Lock()
	in := importer{Group: g, from: from, clearsAtStart: g.clears}
	g.storing.Unlock()
	if g.spill(nil) != nil {
		return g.store.Err()
	}
	defer func() { _ = in.closeTable() }() // One that is still open is not wanted.
	export := exportReader{from: r, keys: g.keys}
	if err := export.eachPage(in.add); err != nil {
		return err
	}
	if err := in.ingest(); err != nil {
		return err
	}
	return in.commitBatch(g.store.db.NewBatch(), max(from, export.mark))
}

type importer struct {
	*Group
	from, clearsAtStart uint64

	// runBytes counts the pages that have had only rows, each after the one before, up to lastKey.
	runBytes int
	lastKey  []byte
	// table is nil unless one is being made, in contents.
	table    *sstable.Writer
	contents tableBuffer
}

// tableBuffer is an objstorage.Writable.
type tableBuffer []byte

func (b *tableBuffer) Write(data []byte) error {
	*b = append(*b, data...)
	return nil
}

func (*tableBuffer) Finish() error { return nil }
func (*tableBuffer) Abort()        {}

func (in *importer) add(records []record) error {
	if in.extendRun(records); in.runBytes >= runBytesMin {
		return in.addToTable(records)
	}
	if err := in.ingest(); err != nil { // These may delete from it.
		return err
	}
	batch := in.store.db.NewBatch()
	for i := range records {
		var err error
		r := &records[i]
		if r.section() == sectionJournal {
			err = in.deleteIfPresent(batch, &r.deleted)
		}
		if err = cmp.Or(err, batch.Set(r.key, r.value, nil)); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	return in.commitBatch(batch, in.from)
}

// extendRun begins anew where another export's part does.
func (in *importer) extendRun(records []record) {
	last := in.lastKey
	for i := range records {
		r := &records[i]
		if r.section() != sectionData || bytes.Compare(r.key, last) <= 0 {
			in.runBytes, in.lastKey = 0, nil
			return
		}
		last, in.runBytes = r.key, in.runBytes+len(r.key)+len(r.value)
	}
	in.lastKey = append(in.lastKey[:0], last...)
}

func (in *importer) addToTable(records []record) error {
	if in.table == nil {
		in.contents = in.contents[:0]
		in.table = sstable.NewWriter(&in.contents, in.store.writerOptions)
	}
	for i := range records {
		if err := in.table.Set(records[i].key, records[i].value); err != nil {
			return err
		}
	}
	if in.table.Raw().EstimatedSize() < tableBytes {
		return nil
	}
	return in.ingest()
}

func (in *importer) closeTable() (err error) {
	if in.table != nil {
		err, in.table = in.table.Close(), nil
	}
	return err
}

// ingest stores the table, if there is one. What the machine writes meanwhile is spilled after it.
func (in *importer) ingest() error {
	if in.table == nil {
		return nil
	}
	if err := in.closeTable(); err != nil {
		return err
	}
	in.storing.Lock()
	defer in.storing.Unlock()
	in.mu.Lock()
	overtaken := in.overtaken()
	in.mu.Unlock()
	if overtaken {
		return ErrOvertaken
	}
	return in.store.ingest(in.keys, in.contents)
}

// ingest makes a table durable, and first all that was committed before it. Pebble then has no memtable
// to wait for, which on a full disk it would for ever. The caller holds the group's storing.
func (s *Store) ingest(group keyspace, table []byte) error {
	if err := s.flush(); err != nil {
		return err
	}
	path := s.files.PathJoin(s.dir, fmt.Sprint(group, importSuffix))
	err := disk.Replace(s.files, path, func(w io.Writer) error {
		_, err := w.Write(table)
		return err
	})
	if err == nil {
		err = s.unlessWedged(func() error { return s.db.Ingest(context.Background(), []string{path}) })
	}
	if err != nil {
		s.fail(err)
	}
	return s.Err()
}

// deleteIfPresent spares a new replica a tombstone for each delete in history.
func (g *Group) deleteIfPresent(batch *pebble.Batch, deleted *deletion) error {
	from, to := g.keys.bound(nil, deleted.from), g.keys.bound(nil, deleted.to)
	if !g.Complete() {
		return batch.DeleteRange(from, to, nil) // a Fill may add to the range before this commits
	}
	iter, err := g.store.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	present := iter.First()
	if err := g.store.readEnded(iter.Close()); err != nil || !present {
		return err
	}
	return batch.DeleteRange(from, to, nil)
}

// overtaken needs both of the Group's locks.
func (in *importer) overtaken() bool {
	return in.mark != in.from || len(in.buffer.writes) > 0 || in.clears != in.clearsAtStart
}

func (in *importer) commitBatch(batch *pebble.Batch, mark uint64) error {
	defer in.lockBoth()()
	if in.overtaken() {
		return errors.Join(ErrOvertaken, batch.Close())
	}
	if err := in.commit(batch, mark); err != nil {
		return err
	}
	in.mark = mark
	return nil
}
