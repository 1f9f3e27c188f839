package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// holdFile keeps the cluster at its feature level while it exists. It lies beside the configuration, so it outlives
// the data disk. It is no setting in that file, and no entry in a log, because the last release would refuse either.
func holdFile(settings *config.Node) string {
	return filepath.Join(filepath.Dir(settings.Path), "upgrade-held")
}

// holdsUpgrade takes a file that cannot be looked at for a hold, since a switch cannot be undone.
func holdsUpgrade(settings *config.Node) bool {
	_, err := os.Lstat(holdFile(settings))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Lstat(settings.Path) // or the whole folder is away
		return err != nil
	}
	return true
}

// HoldUpgrade keeps a node's cluster from switching to this build's feature level. The node may be running, on either release.
func HoldUpgrade(settings *config.Node) error {
	c, err := ClusterConfig(settings)
	if err != nil {
		return err
	}
	level, err := datadir.LevelAt(c.DirOptions())
	if err != nil {
		return err
	}
	if max(level, c.FoundingLevel) >= model.LevelMax {
		return fmt.Errorf("the cluster already has feature level %d, so there is no upgrade to hold", model.LevelMax)
	}
	if err := os.WriteFile(holdFile(settings), nil, 0o600); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(settings.Path))
}

// FinishUpgrade ends a node's hold, if it has one.
func FinishUpgrade(settings *config.Node) error {
	if err := os.Remove(holdFile(settings)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(settings.Path))
}
