package archive

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fencedFiles lets a directory be opened again in the process in which Pebble has given up on
// it, as it does when the disk has no space for its manifest. That database is never closed.
// So it must hold no lock, for which the data directory's own serves, and may change no file.
type fencedFiles struct {
	vfs.FS
	wedged <-chan struct{}
}

// pass never returns once the database has given up, since an error would be retried for ever.
func (f fencedFiles) pass() {
	select {
	case <-f.wedged:
		select {}
	default:
	}
}

// Lock implements vfs.FS.
func (fencedFiles) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Create implements vfs.FS.
func (f fencedFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.pass()
	return f.FS.Create(name, category)
}

// Remove implements vfs.FS.
func (f fencedFiles) Remove(name string) error {
	f.pass()
	return f.FS.Remove(name)
}

// Unwrap implements vfs.FS.
func (f fencedFiles) Unwrap() vfs.FS { return f.FS }
