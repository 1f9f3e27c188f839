package datadir

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (id *identity) write(files vfs.FS, root string) error {
	return disk.WriteFile(files, files.PathJoin(root, "identity"), codec.Encode(id))
}

// Level returns the highest feature level that the store may hold.
func (s *Store) Level() model.Level {
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	return s.identity.level
}

// LevelAt returns the level of a data directory that a node may be running on. It is zero without a store.
func LevelAt(options Options) (model.Level, error) {
	id, err := (&Dir{Options: options}).readIdentity()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil
	case err != nil:
		return 0, err
	}
	return id.level, nil
}

// RaiseLevel durably marks the store as holding a feature level, so that a build
// without it refuses to start there. It must return before anything of that level
// is written. The mark never falls. Any goroutine may call it.
func (s *Store) RaiseLevel(level model.Level) error {
	return s.changeIdentity(func(id *identity) { id.level = max(id.level, level) })
}

func (s *Store) changeIdentity(change func(*identity)) error {
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	changed := s.identity
	if change(&changed); changed == s.identity {
		return nil
	}
	if err := changed.write(s.dir.Files, s.root); err != nil {
		return err
	}
	s.identity = changed
	return nil
}
