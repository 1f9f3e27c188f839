package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// All of these are chosen.
const (
	// trialBytes is what HasSpace writes.
	trialBytes = 1 << 20

	memorySegmentBytes = 1 << 20
	// beyondAnyEntry is an archive's mark after which nothing is written or sent.
	beyondAnyEntry = 1 << 62
)

// HasSpace reports whether the store is worth opening again after its disk was full. It
// tries a write too, since the free space shows neither a quota nor a lack of inodes.
func (d *Dir) HasSpace() bool {
	usage, err := d.Files.GetDiskUsage(d.Path)
	if err != nil || (replica.DiskSpace{DiskFreeBytes: usage.AvailBytes, DiskTotalBytes: usage.TotalBytes}).RunsOut() {
		return false
	}
	trial := d.path("trial")
	return errors.Join(disk.WriteFile(d.Files, trial, make([]byte, trialBytes)), d.Files.Remove(trial)) == nil
}

// OpenInMemory returns an empty store that stands in for one on a full disk, under that
// one's id. It keeps no history, and changes neither the disk nor what the restart marker says of that.
func (d *Dir) OpenInMemory() (*Store, error) {
	id, err := d.readIdentity()
	if errors.Is(err, disk.ErrDamaged) { // or missing
		id, err = &identity{Owner: d.Owner, store: d.NewStoreID(), level: model.Level1}, nil
	}
	if err != nil {
		return nil, err
	}
	memory := &Dir{Options: d.Options}
	memory.Files, memory.Path, memory.SegmentBytes = vfs.NewMem(), "/", memorySegmentBytes
	store, err := memory.createStore(memory.path("store"), id)
	if err != nil {
		return nil, fmt.Errorf("a store in memory: %w", err)
	}
	store.InMemory = true
	store.standInFor(d.newStore(d.path("store"), id))
	for _, group := range d.Layout.Groups() {
		history, err := store.Archive.Group(group)
		if err == nil {
			err = history.Require(beyondAnyEntry)
		}
		if err != nil {
			return nil, errors.Join(err, store.Close())
		}
	}
	return store, nil
}

// standInFor takes what a full disk holds, unless its log is unreadable or known to be an older copy.
func (s *Store) standInFor(onDisk *Store) {
	if onDisk.readLog(false) != nil {
		return
	}
	if s.checkRestartMarker(onDisk); s.marker.file != nil && !s.Boot.Old {
		s.Boot.Shelved = onDisk.Boot.Saved
	}
}
