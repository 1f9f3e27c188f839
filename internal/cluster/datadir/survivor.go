package datadir

import (
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/restartmarker"
	"github.com/lanternhold/lanternhold/internal/cluster/wal"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// anyNode as an Owner's takes the store of any node of the cluster.
const anyNode = 0

// Survivor is the store of a node that is not running, which is only read.
type Survivor struct {
	*Store
	// lacking says why a group has only a part of its history. It is nil unless that is accepted.
	lacking map[fsm.Group]error
	// lostThrough is the entry after which such a group's history is whole.
	lostThrough map[fsm.Group]uint64
}

// OpenSurvivor locks the data directory of any node of the owner's cluster. Unlike Open
// it mends nothing, since this may be the last copy.
func OpenSurvivor(options Options) (*Survivor, error) {
	return openSurvivor(options, func(s *Survivor) error { return markLost(s.openArchive(archive.Salvage)) })
}

func openSurvivor(options Options, openHistory func(*Survivor) error) (_ *Survivor, err error) {
	if _, err := options.Files.Stat(options.Files.PathJoin(options.Path, "store")); err != nil {
		return nil, fmt.Errorf("%s holds no node's data: %w", options.Path, err)
	}
	options.Owner.Node = anyNode
	d, err := Lock(options)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.Unlock())
		}
	}()
	id, err := d.readIdentity()
	if err != nil {
		return nil, err
	}
	s := &Survivor{Store: d.newStore(d.path("store"), id)}
	if err := s.readLog(true); err != nil {
		return nil, err
	}
	record, err := restartmarker.Read(restartmarker.DefaultDir(), d.Path)
	if err != nil {
		return nil, err
	}
	if _, age := s.compareRestartMarker(record); age == wal.Older {
		return nil, disk.Damaged("the log in %s ends before what this machine last synced there: it has lost its end, or is an older copy", d.Path)
	}
	if err := openHistory(s); err != nil {
		return nil, errors.Join(err, s.Log.Close())
	}
	return s, nil
}

// readLog is openLog that changes no file, and keeps none open. If released, Boot has no entries.
func (s *Store) readLog(released bool) (err error) {
	options := s.dir.logOptions(s.ID)
	options.ReadOnly, options.Released = true, released
	s.Log, s.Boot.Saved, err = wal.Open(s.dir.Files, s.path("log"), options)
	return err
}

// Kept reads a group's log from the disk. It returns nil if there is no replica.
func (s *Survivor) Kept(group fsm.Group) (*replica.Kept, error) {
	if s.Boot.Saved[group] == nil {
		return nil, nil
	}
	saved, err := s.Log.Saved(group)
	if err != nil {
		return nil, err
	}
	return saved.Kept()
}

// Load returns a snapshot, and a history that is complete at least up to it, unless Lacks then says otherwise.
func (s *Survivor) Load(group fsm.Group, index uint64) ([]byte, *archive.Group, error) {
	snapshot, archiveMark, err := s.readSnapshot(group, index)
	if err != nil {
		return nil, nil, err
	}
	if archiveMark == 0 {
		delete(s.lacking, group) // its log has it all
	}
	history, err := s.Archive.Group(group)
	if err == nil && (history.Mark() < archiveMark || !history.Complete()) {
		if err = s.noteLacking(group, disk.Damaged("the archive in %s does not reach the snapshot", s.dir.Path)); err == nil {
			s.lostThrough[group] = archiveMark
		}
	}
	return snapshot, history, err
}

// Close releases the store and its directory.
func (s *Survivor) Close() error { return errors.Join(s.Store.Close(), s.dir.Unlock()) }
