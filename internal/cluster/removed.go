package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// removedDir holds an empty file for each removed node, named by its id. It lies beside the node's credentials, so
// that a node which has lost its disk, and has no roster yet, still refuses their certificates. It also holds the laterPeers.
type removedDir string

func (d removedDir) list() (nodes []uint64, _ error) {
	files, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if id, err := strconv.ParseUint(file.Name(), 10, 16); err == nil {
			nodes = append(nodes, id)
		}
	}
	return nodes, err
}

func (d removedDir) file(node uint64) string {
	return filepath.Join(string(d), strconv.FormatUint(node, 10))
}

func (d removedDir) make() error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return syncDir(filepath.Dir(string(d)))
}

func (d removedDir) add(node uint64) error {
	if err := d.make(); err != nil {
		return err
	}
	if err := os.WriteFile(d.file(node), nil, 0o600); err != nil {
		return err
	}
	return syncDir(string(d))
}

// clear is for a new cluster, whose roster may give those ids out again.
func (d removedDir) clear() error {
	nodes, err := d.list()
	if _, absent := os.Stat(d.laterPeersFile()); absent == nil {
		err = errors.Join(err, os.Remove(d.laterPeersFile()))
	}
	for _, node := range nodes {
		err = errors.Join(err, os.Remove(d.file(node)))
	}
	return err
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
