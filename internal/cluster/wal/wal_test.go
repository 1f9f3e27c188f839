package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

var small = Options{Store: 7, SegmentBytes: 16 << 10}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// model is the obvious log: every record folded in, and none forgotten.
type model map[fsm.Group]*replica.Saved

func (m model) apply(records []replica.Record) {
	for _, r := range records {
		if m[r.Group] == nil {
			m[r.Group] = new(replica.Saved)
		}
		m[r.Group].Apply(&r)
	}
}

func (m model) encode() []byte {
	var out []byte
	for group := range fsm.Group(8) {
		if saved := m[group]; saved != nil {
			out = codec.Append(out, &replica.Record{Group: group, State: saved.State, Entries: saved.Entries})
		}
	}
	return out
}

// randomRecord changes one of a few groups, the higher of which are ever quieter.
func (m model) randomRecord(random *rand.Rand) replica.Record {
	group := fsm.Group(0)
	for group < 5 && random.IntN(4) == 0 {
		group++
	}
	r := replica.Record{Group: group, State: fmt.Append(nil, random.Uint64())}
	next, live := 1+random.Uint64N(50), uint64(0)
	if saved := m[group]; saved != nil && len(saved.Entries) > 0 {
		live = uint64(len(saved.Entries))
		next = saved.Entries[0].GetIndex() + live
	}
	switch draw := random.IntN(100); {
	case draw < 2:
		r.Clear = true
	case draw < 6 && live > 0:
		next -= 1 + random.Uint64N(live)
	case draw < 16 && live > 0:
		r.Compact = next - 1 - random.Uint64N(live)
	}
	for i := range random.Uint64N(4) {
		data := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(500))
		r.Entries = append(r.Entries, &raftpb.Entry{Index: new(next + i), Term: new(random.Uint64N(9)), Data: data})
	}
	return r
}

func create(t *testing.T, files vfs.FS) *Log {
	t.Helper()
	must(t, Create(files, "log", small))
	log, _, err := Open(files, "log", small)
	must(t, err)
	return log
}

func fill(t *testing.T, log *Log, m model, seed uint64, count int) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		records := []replica.Record{m.randomRecord(random)}
		m.apply(records)
		must(t, log.Write(records))
	}
}

// The disk fails at a random operation, and then the power. Each restart must
// find every finished write, and the unfinished one whole or not at all.
func TestPowerLossAtAnyMoment(t *testing.T) {
	var torn, landed, copies int
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		memory, m := vfs.NewCrashableMem(), model{}
		must(t, Create(memory, "log", small))
		for range 60 {
			fuse := -1
			log, _, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				fuse--
				if fuse == 0 {
					return syscall.ENOSPC
				}
				return nil
			})), "log", small)
			must(t, err)
			var records []replica.Record
			var noted Position
			for fuse = 1 + random.IntN(300); err == nil; err = log.Write(records) {
				m.apply(records)
				noted, records = log.Position(), []replica.Record{m.randomRecord(random)}
			}
			if log.copying != nil && log.copying.copy != nil {
				copies++
			}
			memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			log, saved, err := Open(memory, "log", small)
			must(t, err)
			if log.Position() == noted {
				torn++
			} else {
				landed++
				m.apply(records)
			}
			if !bytes.Equal(model(saved).encode(), m.encode()) || log.Compare(noted) != Current {
				t.Fatalf("seed %d: the log at %v is not what was written up to %v", seed, log.Position(), noted)
			}
		}
	}
	if torn == 0 || landed == 0 || copies == 0 {
		t.Fatalf("a path never ran: %d torn, %d landed, %d cuts during a copy", torn, landed, copies)
	}
}

func TestQuietGroupDoesNotHoldSpace(t *testing.T) {
	files, m := vfs.NewMem(), model{}
	log := create(t, files)
	quiet := replica.Record{Group: 7, State: []byte("quiet")}
	for i := range uint64(100) {
		quiet.Entries = append(quiet.Entries, &raftpb.Entry{Index: new(i + 1), Data: make([]byte, 300)})
	}
	m.apply([]replica.Record{quiet})
	must(t, log.Write([]replica.Record{quiet}))
	for i := range uint64(5000) {
		busy := []replica.Record{{State: []byte("busy"), Compact: i, Entries: []*raftpb.Entry{{Index: new(i + 1), Data: make([]byte, 1000)}}}}
		m.apply(busy)
		from := log.offset
		must(t, log.Write(busy))
		if log.offset-from > 4000 {
			t.Fatalf("a frame of %d bytes copied too much at once", log.offset-from)
		}
	}
	if names, _ := files.List("log"); len(names) > 20 {
		t.Fatalf("5 MB of writes with 40 kB live left %d segments of 16 kB", len(names))
	}
	_, saved, err := Open(files, "log", small)
	must(t, err)
	if !bytes.Equal(model(saved).encode(), m.encode()) {
		t.Fatal("the contents changed")
	}
}

func TestDamageBeforeTheTailIsReported(t *testing.T) {
	original := vfs.NewCrashableMem()
	log := create(t, original)
	fill(t, log, model{}, 1, 500)
	for log.offset < 4000 || log.offset > 8000 {
		fill(t, log, model{}, uint64(log.offset), 1)
	}
	lastFrameAt := log.offset
	must(t, log.Write(nil))
	needed := log.names[log.spares():]
	flip := func(files vfs.FS, name uint64, at int) {
		data, err := readAll(files, log.path(name), nil)
		must(t, err)
		file, err := files.OpenReadWrite(log.path(name), vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.WriteAt([]byte{data[at] ^ 4}, int64(at))
		must(t, err)
	}
	for name, harm := range map[string]func(vfs.FS){
		"a bit in an old segment": func(files vfs.FS) { flip(files, needed[0], 8) },
		"a length in the last":    func(files vfs.FS) { flip(files, log.current(), 5) },
		"a missing first segment": func(files vfs.FS) {
			for _, name := range log.names[:log.spares()+1] {
				must(t, files.Remove(log.path(name)))
			}
		},
		"a missing middle segment": func(files vfs.FS) { must(t, files.Remove(log.path(needed[1]))) },
		"a missing directory":      func(files vfs.FS) { must(t, files.RemoveAll("log")) },
	} {
		files := original.CrashClone(vfs.CrashCloneCfg{})
		harm(files)
		if _, _, err := Open(files, "log", small); !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if _, _, err := Open(original, "log", Options{Store: 8}); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("another store's log gave %v", err)
	}
	flip(original, log.current(), lastFrameAt)
	flip(original, log.current(), alignUp(log.offset, sectorBytes))
	if _, _, err := Open(original, "log", small); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("damage to the last frame and its parity gave %v", err)
	}
	// Without the watermark that looks like a tear. Only the noted position tells.
	must(t, original.Remove(log.watermarkPath()))
	shorter, _, err := Open(original, "log", small)
	must(t, err)
	if shorter.Compare(log.Position()) != Older {
		t.Error("a log that lost its last frame passed as current")
	}
}

// cut leaves the first bytes of a file.
func cut(t *testing.T, files vfs.FS, path string, size int) {
	t.Helper()
	data, err := readAll(files, path, nil)
	must(t, err)
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.Write(data[:size])
	must(t, errors.Join(err, file.Close()))
}

func TestALogThatEndsEarlyIsDamaged(t *testing.T) {
	for _, frames := range []int{20, 500} { // in a new file, and in a reused one
		original := vfs.NewCrashableMem()
		log := create(t, original)
		fill(t, log, model{}, 1, frames)
		for log.offset < 2*pageBytes {
			fill(t, log, model{}, uint64(log.offset), 1)
		}
		last := log.path(log.current())
		for size := 0; size < log.prepared; size += frameAlign / 2 {
			files := original.CrashClone(vfs.CrashCloneCfg{})
			cut(t, files, last, size)
			switch opened, _, err := Open(files, "log", small); {
			case errors.Is(err, disk.ErrDamaged) && size < log.offset+headerBytes:
			case err != nil || opened.Position() != log.Position():
				t.Fatalf("a log of %d bytes, cut at %d, gave %v", log.offset, size, err)
			}
		}
		must(t, original.Remove(last))
		if _, _, err := Open(original, "log", small); !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("a log without its last file gave %v", err)
		}
	}
}

func TestALogWithoutAWatermarkIsCheckedByItsSize(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	fill(t, log, model{}, 1, 10)
	must(t, files.Remove(log.watermarkPath()))
	_, _, err := Open(files, "log", reading)
	must(t, err)
	cut(t, files, log.path(log.current()), log.offset-frameAlign-1)
	if _, _, err := Open(files, "log", reading); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("a log that was cut within a sector gave %v", err)
	}
}

func TestDamageUnderARunningLogIsMendedFromMemory(t *testing.T) {
	for name, harm := range map[string]func(*Log){
		"the last file cut short": func(l *Log) { must(t, os.Truncate(l.path(l.current()), 10)) },
		"an older file emptied":   func(l *Log) { must(t, os.Truncate(l.path(l.names[len(l.names)-2]), 0)) },
		"the last file removed":   func(l *Log) { must(t, os.Remove(l.path(l.current()))) },
		"the watermark removed":   func(l *Log) { must(t, os.Remove(l.watermarkPath())) },
	} {
		dir, m := filepath.Join(t.TempDir(), "log"), model{}
		must(t, Create(vfs.Default, dir, small))
		log, _, err := Open(vfs.Default, dir, small)
		must(t, err)
		fill(t, log, m, 1, 60)
		must(t, log.Check())
		harm(log)
		fill(t, log, m, 2, 2)
		if err := log.Check(); !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("%s gave %v", name, err)
		}
		_, err = log.Rewrite()
		must(t, err)
		fill(t, log, m, 3, 60)
		must(t, errors.Join(log.Check(), log.Close()))
		opened, saved, err := Open(vfs.Default, dir, Options{Store: small.Store, ReadOnly: true})
		must(t, err)
		if !bytes.Equal(model(saved).encode(), m.encode()) || opened.Position() != log.Position() {
			t.Errorf("after %s the contents changed", name)
		}
	}
}

func TestCopiesAreNeverCurrent(t *testing.T) {
	files := vfs.NewCrashableMem()
	log := create(t, files)
	fill(t, log, model{}, 1, 10)
	fork, _, err := Open(files.CrashClone(vfs.CrashCloneCfg{}), "log", small)
	must(t, err)
	fill(t, log, model{}, 2, 2)
	var ages []Age
	for seed := range uint64(5) {
		ages = append(ages, fork.Compare(log.Position()))
		fill(t, fork, model{}, 3+seed, 1)
	}
	if want := []Age{Older, Older, Older, Older, Unknown}; !slices.Equal(ages, want) {
		t.Fatalf("got %v, want %v", ages, want)
	}
}
