package wal

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

var (
	wideFrame = []replica.Record{{State: bytes.Repeat([]byte{1}, 4*sectorBytes)}}
	reading   = Options{Store: small.Store, ReadOnly: true}
)

func overwrite(t *testing.T, files vfs.FS, path string, at int, data []byte) {
	t.Helper()
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt(data, int64(at))
	must(t, errors.Join(err, file.Sync(), file.Close()))
}

// After a reboot no restart marker tells how far the log reached, so a vouch or a salvage accepts whatever opens.
func TestWideDamageToTheEndOfTheLogIsReported(t *testing.T) {
	for _, frames := range []int{10, 11, 500} { // with either slot the later one, and in a reused file
		original := vfs.NewCrashableMem()
		log := create(t, original)
		fill(t, log, model{}, 1, frames)
		path := log.path(log.current())
		before, err := readAll(original, path, nil)
		must(t, err)
		from := log.offset
		must(t, log.Write(wideFrame))
		for name, harm := range map[string]func(vfs.FS){
			"two sectors":   func(files vfs.FS) { overwrite(t, files, path, from+sectorBytes, make([]byte, sectorBytes+1)) },
			"a lost write":  func(files vfs.FS) { overwrite(t, files, path, 0, append(before, make([]byte, pageBytes)...)) },
			"the last file": func(files vfs.FS) { overwrite(t, files, path, 0, make([]byte, log.prepared)) },
		} {
			for spoiltSlot := -1; spoiltSlot < 2; spoiltSlot++ {
				files := original.CrashClone(vfs.CrashCloneCfg{})
				harm(files)
				if spoiltSlot >= 0 {
					overwrite(t, files, log.watermarkPath(), spoiltSlot*pageBytes, make([]byte, slotBytes))
				}
				for _, options := range []Options{reading, small} {
					if _, _, err := Open(files, "log", options); !errors.Is(err, disk.ErrDamaged) {
						t.Errorf("after %d frames, damage to %s and to slot %d gave %v", frames, name, spoiltSlot, err)
					}
				}
			}
		}
	}
}

// A power cut may strike every node at once, so what it leaves must never pass for damage.
func TestATornWatermarkLosesNothing(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	for _, frames := range []int{1, 1, 2, 3} {
		fill(t, log, model{}, 1, frames)
		written := log.Position()
		overwrite(t, files, log.watermarkPath(), int(written.Counter%2)*pageBytes, []byte("a torn write"))
		must(t, log.Close())
		var err error
		log, _, err = Open(files, "log", small)
		must(t, err)
		if log.Position() != written {
			t.Fatalf("the log ends at %v, and was written up to %v", log.Position(), written)
		}
	}
}

func TestAWatermarkThatAloneIsDamagedIsNamed(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	fill(t, log, model{}, 1, 10)
	later := log.Position().Counter % 2
	for _, slot := range []uint64{1 - later, later} {
		overwrite(t, files, log.watermarkPath(), int(slot)*pageBytes, make([]byte, slotBytes))
		if _, _, err := Open(files, "log", reading); !errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), log.watermarkPath()) {
			t.Errorf("with slot %d spoilt, got %v", slot, err)
		}
	}
}

// A replica acts on all that it finds at a start, also on a frame whose Write never returned.
func TestAFrameAboveTheWatermarkIsCoveredOnceOpened(t *testing.T) {
	files, full := vfs.NewCrashableMem(), false
	log := create(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full && files.PathBase(op.Path) == watermarkName {
			return syscall.ENOSPC
		}
		return nil
	})))
	from := log.offset
	full = true
	if err := log.Write(wideFrame); !disk.IsFull(err) {
		t.Fatalf("a write without its watermark gave %v", err)
	}
	_, saved, err := Open(files, "log", small)
	must(t, err)
	if len(saved) != 1 {
		t.Fatal("the frame that was synced is missing")
	}
	files = files.CrashClone(vfs.CrashCloneCfg{})
	overwrite(t, files, log.path(log.current()), from, make([]byte, pageBytes))
	if _, _, err := Open(files, "log", small); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("damage to that frame gave %v", err)
	}
}

// Release 79328b7 makes no watermark, and leaves one as it is when an upgrade is rolled back.
func TestALogThatWasWrittenWithoutItsWatermarkOpensWhole(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	stale, err := readAll(files, log.watermarkPath(), nil)
	must(t, err)
	fill(t, log, model{}, 1, 500)
	for _, leave := range []func(){
		func() { overwrite(t, files, log.watermarkPath(), 0, stale) },
		func() { must(t, files.Remove(log.watermarkPath())) },
	} {
		leave()
		opened, _, err := Open(files, "log", small)
		must(t, err)
		synced, _, err := opened.readWatermark()
		must(t, err)
		if opened.Position() != log.Position() || synced != log.Position().Counter {
			t.Errorf("a log that was written up to %v opens at %v, with its watermark at %d", log.Position(), opened.Position(), synced)
		}
	}
}
