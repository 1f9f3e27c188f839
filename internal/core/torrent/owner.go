package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A caller's shard map may be older than a split. So every command that can make state for a
// torrent first asks whether the torrent is still this shard's. Queries need not: see fsm.Steady.

func (f *frame) owns(hash model.InfoHash) bool { return f.layout.TorrentGroup(hash) == f.group }

// checkOwner returns fsm.ErrMoved for a torrent of another shard.
func (f *frame) checkOwner(hash model.InfoHash) error {
	if !f.owns(hash) && f.policy.Follows(model.SplitShards) {
		return fsm.ErrMoved
	}
	return nil
}

// checkOwners is checkOwner for all of a command's rows.
func checkOwners[T any](s *Shard, rows []T, hashOf func(*T) model.InfoHash) error {
	for i := range rows {
		if err := s.checkOwner(hashOf(&rows[i])); err != nil {
			return err
		}
	}
	return nil
}
