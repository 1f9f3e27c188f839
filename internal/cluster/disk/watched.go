package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Watched is a file system that counts its finished syncs, which tells a slow disk from one that has stopped answering.
type Watched struct {
	vfs.FS
	Syncs atomic.Uint64
}

// Create implements vfs.FS.
func (w *Watched) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.watch(w.FS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (w *Watched) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return w.watch(w.FS.OpenReadWrite(name, category, options...))
}

// ReuseForWrite implements vfs.FS.
func (w *Watched) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.watch(w.FS.ReuseForWrite(from, to, category))
}

// OpenDir implements vfs.FS.
func (w *Watched) OpenDir(name string) (vfs.File, error) { return w.watch(w.FS.OpenDir(name)) }

// Unwrap implements vfs.FS.
func (w *Watched) Unwrap() vfs.FS { return w.FS }

func (w *Watched) watch(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, &w.Syncs}, nil
}

type watchedFile struct {
	vfs.File
	syncs *atomic.Uint64
}

func (f watchedFile) Sync() error {
	defer f.syncs.Add(1)
	return f.File.Sync()
}

func (f watchedFile) SyncData() error {
	defer f.syncs.Add(1)
	return f.File.SyncData()
}
