package frame

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A caller's shard map may be older than a split. So every command that can make state for a
// torrent first asks whether the torrent is still this shard's. Queries need not: see fsm.Steady.

// Owns reports whether a torrent is this shard's.
func (f *Frame) Owns(hash model.InfoHash) bool { return f.Layout.TorrentGroup(hash) == f.Group }

// CheckOwner returns fsm.ErrMoved for a torrent of another shard.
func (f *Frame) CheckOwner(hash model.InfoHash) error {
	if !f.Owns(hash) && f.Policy.Follows(model.SplitShards) {
		return fsm.ErrMoved
	}
	return nil
}

// CheckOwners is CheckOwner for all of a command's rows.
func CheckOwners[T any](f *Frame, rows []T, hashOf func(*T) model.InfoHash) error {
	for i := range rows {
		if err := f.CheckOwner(hashOf(&rows[i])); err != nil {
			return err
		}
	}
	return nil
}

// OwnsSubject is Owns for the torrent of a subject.
func (f *Frame) OwnsSubject(key Subject) bool { return f.Owns(key.Hash) }
