package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// After a reboot no restart marker tells how far the log reached, so a vouch accepts whatever opens.
func TestKnownBugDamageToTheLastFramePassesForATornWrite(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	fill(t, log, model{}, 1, 10)
	lastFrameAt := log.offset
	fill(t, log, model{}, 2, 1)
	if log.offset <= lastFrameAt+headerBytes {
		t.Fatal("the last frame is not where it was expected")
	}
	path, at := log.path(log.current()), lastFrameAt+headerBytes
	data, err := readAll(files, path, nil)
	must(t, err)
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte{data[at] ^ 4}, int64(at))
	must(t, errors.Join(err, file.Close()))
	opened, _, err := Open(files, "log", small)
	damaged := errors.Is(err, disk.ErrDamaged)
	if !damaged {
		must(t, err)
	}
	knownbug.Expect(t, damaged || opened.Position() == log.Position(), "a log opens without a frame that it had synced")
}
