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
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// holdFiles say by their existence whether the cluster keeps its feature level. They are no setting,
// and no entry in a log, because the last release would refuse either.
type holdFiles struct {
	config string
	// The operator's two lie beside the configuration, so they outlive the data disk.
	held, finished string
	// inherited is in the data directory, where the node may write.
	inherited string
}

// holdFilesOf names the files that stay by the level, so that they mean nothing at the next upgrade.
func holdFilesOf(settings *config.Node) holdFiles {
	dir := filepath.Dir(settings.Path)
	return holdFiles{
		config:    settings.Path,
		held:      filepath.Join(dir, "upgrade-held"),
		finished:  filepath.Join(dir, fmt.Sprintf("upgrade-%d-finished", model.LevelMax)),
		inherited: filepath.Join(settings.DataDir, fmt.Sprintf("upgrade-%d-held", model.LevelMax)),
	}
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// read notes if the cluster is held. It takes a file that cannot be looked at for a hold, since a switch cannot be undone.
func (f holdFiles) read(isHeld bool) replica.UpgradeHold {
	if isHeld && isMissing(f.inherited) {
		_ = createEmpty(f.inherited) // the next call tries again
	}
	_, notFinished := os.Lstat(f.finished)
	switch {
	case !isMissing(f.held) || isMissing(f.config): // or the whole folder is away
		return replica.OwnHold
	case notFinished == nil:
		return replica.FinishedHold
	case isHeld || !isMissing(f.inherited):
		return replica.InheritedHold
	}
	return replica.NoHold
}

func createEmpty(path string) error {
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(path))
}

// replaceMark leaves an empty file in place of another beside it, which need not exist.
func replaceMark(old, path string) error {
	switch {
	case !isMissing(old):
		return errors.Join(os.Rename(old, path), disk.SyncDir(vfs.Default, filepath.Dir(path)))
	case isMissing(path):
		return createEmpty(path)
	}
	return nil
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
	files := holdFilesOf(settings)
	return replaceMark(files.finished, files.held)
}

// FinishUpgrade ends a node's own hold, if it has one, and those that any node has inherited.
func FinishUpgrade(settings *config.Node) error {
	files := holdFilesOf(settings)
	return replaceMark(files.held, files.finished)
}
