package datadir

import (
	"errors"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// These find files that were cut short or removed under a running node. They look only at
// sizes, so they are cheap. The archive has its own, CheckFiles.

// MendFiles writes the log and the identity again, if they are damaged. Any goroutine may call it.
// The Host must then be given to tell, also after an error, since only its replicas can replace the rest.
func (s *Store) MendFiles() (tell func(*replica.Host), _ error) {
	lostThrough, err := s.mendLog()
	snapshots := s.damagedSnapshots()
	return func(host *replica.Host) {
		for _, group := range slices.Sorted(maps.Keys(lostThrough)) {
			host.EntriesLost(group, lostThrough[group])
		}
		for _, group := range slices.Sorted(maps.Keys(snapshots)) {
			host.SnapshotDamaged(group, snapshots[group])
		}
	}, err
}

func (s *Store) mendLog() (lostThrough map[fsm.Group]uint64, err error) {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	if s.logFailure != nil {
		return nil, nil //nolint:nilnil // Nothing is lost, and that failure has been reported.
	}
	if cause := s.Log.Check(); errors.Is(cause, disk.ErrDamaged) {
		s.dir.Logger.Error("the log is damaged, and is written again", "error", cause)
		if lostThrough, err = s.Log.Rewrite(); s.wroteLog(err) != nil {
			return nil, err
		}
	}
	return lostThrough, s.mendIdentity()
}

func (s *Store) mendIdentity() error {
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	if _, cause := s.dir.readIdentity(); errors.Is(cause, disk.ErrDamaged) {
		s.dir.Logger.Error("the store's identity is damaged, and is written again from memory", "error", cause)
		return s.identity.write(s.dir.Files, s.root)
	}
	return nil
}

// savedSnapshot is a group's latest snapshot file, as it was written or read.
type savedSnapshot struct {
	index uint64
	bytes int64
}

func (s *Store) noteSnapshot(group fsm.Group, index uint64) {
	info, err := s.dir.Files.Stat(s.snapshotPath(group, index))
	s.snapshotsMu.Lock()
	defer s.snapshotsMu.Unlock()
	if err == nil && index >= s.snapshots[group].index {
		s.snapshots[group] = savedSnapshot{index, info.Size()}
	}
}

func (s *Store) forgetSnapshot(group fsm.Group) {
	s.snapshotsMu.Lock()
	defer s.snapshotsMu.Unlock()
	delete(s.snapshots, group)
}

// damagedSnapshots returns the index of each group's latest snapshot whose file is cut short or gone.
func (s *Store) damagedSnapshots() map[fsm.Group]uint64 {
	s.snapshotsMu.Lock()
	defer s.snapshotsMu.Unlock()
	damaged := map[fsm.Group]uint64{}
	for group, saved := range s.snapshots {
		info, err := s.dir.Files.Stat(s.snapshotPath(group, saved.index))
		if errors.Is(disk.Classify(err), disk.ErrDamaged) || err == nil && info.Size() < saved.bytes {
			damaged[group] = saved.index
		}
	}
	return damaged
}
