package archive

import (
	"io"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fencedFiles lets a directory be opened again in the process in which Pebble has given up on
// it, as it does when the disk has no space for its manifest. That database is never closed.
// So it must hold no lock, for which the data directory's own serves, and may change no file.
type fencedFiles struct {
	vfs.FS
	store *Store
}

// retryPause comes before each file that a failed store begins, since Pebble repeats a failed flush or compaction without one.
const retryPause = 20 * time.Millisecond

// wedge gives the database up.
func (s *Store) wedge() { s.wedgeOnce.Do(func() { close(s.wedged) }) }

// unlessWedged runs a write, which may wait for room that no flush will make.
func (s *Store) unlessWedged(write func() error) error {
	done := make(chan error, 1)
	go func() { done <- write() }()
	select {
	case err := <-done:
		return err
	case <-s.wedged:
		return s.failure
	}
}

// pass never returns once the database has given up, since an error would be retried for ever.
func (f fencedFiles) pass() {
	select {
	case <-f.store.wedged:
		select {}
	default:
	}
}

// Lock implements vfs.FS.
func (fencedFiles) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Create implements vfs.FS.
func (f fencedFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if s := f.store; s.Err() != nil {
		time.Sleep(retryPause)
		if category == flushWrites && s.stalled.Load() { // It ends here, so that no flush is under way once the writers go on.
			s.wedge()
		}
	}
	f.pass()
	return f.FS.Create(name, category)
}

// Link moves the file, since not every file system has hard links. Pebble links only an imported table, and then removes that name.
func (f fencedFiles) Link(from, to string) error {
	f.pass()
	return f.Rename(from, to)
}

// Remove implements vfs.FS.
func (f fencedFiles) Remove(name string) error {
	if f.pass(); strings.HasSuffix(name, importSuffix) {
		return nil
	}
	return f.FS.Remove(name)
}

// Unwrap implements vfs.FS.
func (f fencedFiles) Unwrap() vfs.FS { return f.FS }
