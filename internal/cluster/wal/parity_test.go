package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

// After a reboot no restart marker tells how far the log reached, so a vouch accepts whatever opens.
func TestDamageToASectorOfTheLastFrameLosesNothing(t *testing.T) {
	for _, frames := range []int{10, 500} { // in a new file, and in a reused one
		original, m := vfs.NewCrashableMem(), model{}
		log := create(t, original)
		fill(t, log, m, 1, frames)
		last := []replica.Record{{State: bytes.Repeat([]byte("a state"), 200)}}
		m.apply(last)
		from := log.offset
		must(t, log.Write(last))
		path := log.path(log.current())
		data, err := readAll(original, path, nil)
		must(t, err)
		if from+1400 > log.offset {
			t.Fatal("the last frame is not where it was expected")
		}
		for at := from; at < log.offset; at++ {
			harm := []byte{data[at] ^ 4}
			if at%frameAlign == 1 {
				harm = bytes.Repeat(harm, alignUp(at, sectorBytes)-at)
			}
			files := original.CrashClone(vfs.CrashCloneCfg{})
			file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt(harm, int64(at))
			must(t, errors.Join(err, file.Close()))
			opened, saved, err := Open(files, "log", small)
			must(t, err)
			if opened.Position() != log.Position() || !bytes.Equal(model(saved).encode(), m.encode()) {
				t.Fatalf("with %d bytes changed at %d, the log opens without a frame that it had synced", len(harm), at)
			}
			if at%frameAlign == 1 { // The frame is whole on the disk too, once its parity is gone.
				must(t, opened.Write(nil))
				_, _, err = Open(files, "log", small)
				must(t, err)
			}
		}
	}
}

// A sector may hold several frames, so one that is spoilt can take the last two with it.
func TestNoSpoiltSectorSilentlyShortensTheLog(t *testing.T) {
	original := vfs.NewCrashableMem()
	log := create(t, original)
	for size := 0; size < 900; size += 37 {
		must(t, log.Write([]replica.Record{{State: bytes.Repeat([]byte{1}, size)}}))
		for at := 0; at < log.offset+3*sectorBytes; at += sectorBytes {
			for _, filler := range []byte{0, 0xa5} {
				files := original.CrashClone(vfs.CrashCloneCfg{})
				file, err := files.OpenReadWrite(log.path(log.current()), vfs.WriteCategoryUnspecified)
				must(t, err)
				_, err = file.WriteAt(bytes.Repeat([]byte{filler}, sectorBytes), int64(at))
				must(t, errors.Join(err, file.Close()))
				if opened, _, err := Open(files, "log", small); !errors.Is(err, disk.ErrDamaged) && (err != nil || opened.Position() != log.Position()) {
					t.Fatalf("a log of %d bytes, with the sector at %d spoilt, lost frames or gave %v", log.offset, at, err)
				}
			}
		}
	}
}
