package datadir

import (
	"errors"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// These find files that were cut short or removed under a running node. They look only at
// sizes, so they are cheap. The archive has its own, CheckFiles.

// MendLog writes the log and the identity again, if they are damaged. Any goroutine may call it.
// What it returns is for replica.Host.EntriesLost, also beside an error.
func (s *Store) MendLog() (lostThrough map[fsm.Group]uint64, err error) {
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

// DamagedSnapshots returns the index of each group's latest snapshot whose file is cut short or gone.
func (s *Store) DamagedSnapshots() map[fsm.Group]uint64 {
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
