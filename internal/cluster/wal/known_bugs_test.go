package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// After a reboot no restart marker tells how far the log reached, so a vouch accepts whatever opens.
func TestKnownBugWideDamageToTheLastFramePassesForATornWrite(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	at := log.offset + sectorBytes
	must(t, log.Write([]replica.Record{{State: make([]byte, 4*sectorBytes)}}))
	file, err := files.OpenReadWrite(log.path(log.current()), vfs.WriteCategoryUnspecified)
	must(t, err)
	for _, offset := range []int{at, at + sectorBytes} {
		_, err = file.WriteAt([]byte{1}, int64(offset))
		must(t, err)
	}
	must(t, file.Close())
	opened, _, err := Open(files, "log", small)
	damaged := errors.Is(err, disk.ErrDamaged)
	if !damaged {
		must(t, err)
	}
	knownbug.Expect(t, damaged || opened.Position() == log.Position(), "a log opens without a frame that it had synced")
}
