package datadir

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/wal"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Store is everything that a node keeps. Its methods block.
type Store struct {
	ID      uint64
	Origin  uint64 // a digest of how it was founded, or zero if it was opened without knowing
	Archive *archive.Store
	Log     *wal.Log // written only through Append
	// Boot is what was found when the store was opened.
	Boot replica.Boot
	// InMemory is set if it only stands in for the disk. See Dir.OpenInMemory.
	InMemory bool

	dir  *Dir
	root string

	identityMu sync.Mutex
	identity   identity

	membershipMu sync.Mutex

	logMu      sync.Mutex
	logFailure error // nothing may follow a write that was lost

	snapshotsMu sync.Mutex
	snapshots   map[fsm.Group]savedSnapshot

	marker marker

	place               Place
	surroundings        surroundings // as on the disk
	unsavedSurroundings atomic.Pointer[replica.Surroundings]
}

func (d *Dir) createStore(root string, id *identity) (*Store, error) {
	if err := disk.MakeDir(d.Files, root); err != nil {
		return nil, err
	}
	if err := errors.Join(id.write(d.Files, root), wal.Create(d.Files, d.Files.PathJoin(root, "log"), d.logOptions(id.store))); err != nil {
		return nil, err
	}
	return d.openStore(root, id)
}

func (d *Dir) logOptions(store uint64) wal.Options {
	return wal.Options{Store: store, SegmentBytes: d.SegmentBytes}
}

func (d *Dir) newStore(root string, id *identity) *Store {
	return &Store{ID: id.store, Origin: id.origin, dir: d, root: root, identity: *id, snapshots: map[fsm.Group]savedSnapshot{}}
}

func (s *Store) path(name string) string { return s.dir.Files.PathJoin(s.root, name) }

func (d *Dir) openStore(root string, id *identity) (*Store, error) {
	s := d.newStore(root, id)
	if err := openPart(s.openLog, s.replaceLog); err != nil {
		return nil, err
	}
	if err := openPart(func() error { return s.openArchive(d.ArchiveMode) }, s.SetAsideArchive); err != nil {
		return nil, errors.Join(err, s.Log.Close())
	}
	if err := s.prepareSnapshots(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// openPart opens a part of the store, or its replacement if it is damaged.
func openPart(open func() error, replace func(cause error) error) error {
	err := open()
	if !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	if err := replace(err); err != nil {
		return err
	}
	return open()
}

func (s *Store) openLog() (err error) {
	s.Log, s.Boot.Saved, err = wal.Open(s.dir.Files, s.path("log"), s.dir.logOptions(s.ID))
	return err
}

// openArchive also reads every group's mark, so that Archive.Group cannot fail later.
func (s *Store) openArchive(mode archive.Mode) (err error) {
	if s.Archive, err = archive.Open(s.dir.Files, s.path("archive"), s.dir.Logger, mode); err != nil {
		return err
	}
	for _, group := range s.dir.Layout.Largest().Groups() {
		if _, err := s.Archive.Group(group); err != nil {
			return errors.Join(err, s.Archive.Close())
		}
	}
	return nil
}

// Found writes the first snapshots and records of a founder's replicas.
func (s *Store) Found(foundings []replica.Founding) error {
	var records []replica.Record
	for _, founding := range foundings {
		if err := s.SaveSnapshot(founding.Record.Group, founding.Index, fsm.Whole(founding.Snapshot)); err != nil {
			return err
		}
		records = append(records, founding.Record)
	}
	return s.Append(records)
}

// Append syncs records to the log, and then has the clean-restart marker cover them. Calls
// must not overlap.
func (s *Store) Append(records []replica.Record) error {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	if s.logFailure != nil {
		return s.logFailure
	}
	if err := errors.Join(s.saveIncarnations(), s.saveSurroundings()); err != nil {
		return s.wroteLog(err)
	}
	return s.wroteLog(s.Log.Write(records))
}

// LogBytes estimates the room that the log takes.
func (s *Store) LogBytes() int {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	return s.Log.DiskBytes()
}

// wroteLog takes the outcome of a write, under logMu.
func (s *Store) wroteLog(err error) error {
	if s.logFailure = err; err != nil {
		return err
	}
	s.prove(func(r *restartMarkerRecord) { r.position = s.Log.Position() })
	return nil
}

// Close releases the store. Nothing may be using it.
func (s *Store) Close() error {
	err := errors.Join(s.Log.Close(), s.Archive.Close())
	if s.marker.file != nil {
		err = errors.Join(err, s.marker.file.Close())
	}
	return err
}
