package datadir

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// ReadLog is replica.Log's Read. Any goroutine may call it. No write waits for the disk
// on its account, unless a first read has failed, as one from a file that is being reused does.
func (s *Store) ReadLog(group fsm.Group, from uint64, bytesMax int) ([]*raftpb.Entry, error) {
	s.logMu.Lock()
	excerpt, failure := s.Log.Find(group, from, bytesMax), s.logFailure
	s.logMu.Unlock()
	if failure != nil {
		return nil, failure
	}
	if entries, err := excerpt.Read(); err == nil {
		return entries, nil
	}
	s.logMu.Lock()
	defer s.logMu.Unlock()
	if s.logFailure != nil {
		return nil, s.logFailure
	}
	return s.Log.Read(group, from, bytesMax)
}
