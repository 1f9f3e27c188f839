package wal

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// readBack reads all that is live, in pieces of any size.
func readBack(t *testing.T, log *Log, random *rand.Rand) model {
	t.Helper()
	found := model{}
	for _, g := range log.groups {
		saved := &replica.Saved{State: g.held.State}
		for found[g.id] = saved; ; {
			entries, err := log.Read(g.id, g.first+uint64(len(saved.Entries)), 1+random.IntN(3000))
			if must(t, err); len(entries) == 0 {
				break
			}
			saved.Entries = append(saved.Entries, entries...)
		}
	}
	return found
}

func readGroupByGroup(t *testing.T, files vfs.FS) model {
	log, saved, err := Open(files, "log", Options{Store: small.Store, ReadOnly: true, Released: true})
	must(t, err)
	for id := range saved {
		if held := len(saved[id].Entries) + len(log.group(id).held.Entries); held > 0 {
			t.Fatalf("%d entries of %v are in memory", held, id)
		}
		saved[id], err = log.Saved(id)
		must(t, err)
	}
	return saved
}

func TestReleasedEntriesLeaveMemoryAndStayOnTheDisk(t *testing.T) {
	for seed := range uint64(8) {
		files, m, random := vfs.NewMem(), model{}, rand.New(rand.NewPCG(seed, 2))
		log, released := create(t, files), map[fsm.Group]uint64{}
		for i := range 3000 {
			r := m.randomRecord(random)
			if r.Clear || m[r.Group] == nil || len(m[r.Group].Entries) == 0 {
				released[r.Group] = 0
			} else if len(r.Entries) > 0 && r.Entries[0].GetIndex() <= released[r.Group] {
				continue // They are committed.
			}
			m.apply([]replica.Record{r})
			if live := m[r.Group].Entries; len(live) > 0 && random.IntN(20) == 0 {
				r.Release = live[random.IntN(len(live))].GetIndex()
				released[r.Group] = max(released[r.Group], r.Release)
			}
			must(t, log.Write([]replica.Record{r}))
			if held := log.group(r.Group).held.Entries; r.Release > 0 && len(held) > 0 && held[0].GetIndex() <= r.Release {
				t.Fatalf("seed %d: entry %d is still in memory", seed, held[0].GetIndex())
			}
			if i%700 == 0 {
				must(t, files.Remove(log.watermarkPath()))
				if lost, err := log.Rewrite(); err != nil || len(lost) > 0 {
					t.Fatalf("seed %d: mending sound entries lost %v: %v", seed, lost, err)
				}
			}
			if i%100 == 0 {
				if !bytes.Equal(readBack(t, log, random).encode(), m.encode()) {
					t.Fatalf("seed %d: other entries are read back after %d records", seed, i)
				}
				_, saved, err := Open(files, "log", Options{Store: small.Store, ReadOnly: true})
				if must(t, err); !bytes.Equal(model(saved).encode(), m.encode()) {
					t.Fatalf("seed %d: the disk lacks something after %d records", seed, i)
				}
				if !bytes.Equal(readGroupByGroup(t, files).encode(), m.encode()) {
					t.Fatalf("seed %d: a log that is opened without its entries lacks something after %d records", seed, i)
				}
			}
		}
	}
}

// writeReleased gives a group 100 entries, which fill several segments, and releases all but the last ten.
func writeReleased(t *testing.T, log *Log, m model, group fsm.Group) {
	t.Helper()
	for index := uint64(1); index <= 100; index++ {
		entry := &raftpb.Entry{Index: new(index), Data: bytes.Repeat([]byte{byte(index)}, 600)}
		records := []replica.Record{{Group: group, State: []byte("state"), Entries: []*raftpb.Entry{entry}, Release: min(index, 90)}}
		m.apply(records)
		must(t, log.Write(records))
	}
}

func requireOnDisk(t *testing.T, files vfs.FS, m model) {
	t.Helper()
	_, saved, err := Open(files, "log", reading)
	if must(t, err); !bytes.Equal(model(saved).encode(), m.encode()) {
		t.Fatal("the disk has other contents than were written")
	}
}

func TestMendingNamesTheReleasedEntriesThatAreLostAndKeepsAllOthers(t *testing.T) {
	for name, harm := range map[string]func(*Log, place){
		"cut short": func(l *Log, at place) { cut(t, l.files, l.path(at.segment), int(at.offset)) },
		"removed":   func(l *Log, at place) { must(t, l.files.Remove(l.path(at.segment))) },
	} {
		files, m := vfs.NewMem(), model{}
		log := create(t, files)
		writeReleased(t, log, m, 1)
		writeReleased(t, log, m, 2)
		places := log.group(1).places
		last := 40
		for harm(log, places[last]); places[last+1].segment == places[last].segment; {
			last++
		}
		if err := log.Check(); !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("a file that was %s gave %v", name, err)
		}
		want := map[fsm.Group]uint64{1: places[last].first}
		if lost, err := log.Rewrite(); err != nil || !maps.Equal(lost, want) {
			t.Fatalf("a file that was %s lost %v and not %v: %v", name, lost, want, err)
		}
		m.apply([]replica.Record{{Group: 1, State: []byte("state"), Compact: want[1]}})
		must(t, log.Check())
		requireOnDisk(t, files, m)
	}
}

func TestAFlippedBitIsNeverReadBack(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	writeReleased(t, log, model{}, 1)
	at := log.group(1).places[4]
	file, err := files.OpenReadWrite(log.path(at.segment), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte{4}, int64(at.offset+at.length/2))
	must(t, err)
	if entries, err := log.Read(1, 1, 1<<20); len(entries) != 4 || err != nil {
		t.Errorf("%d entries were read before the fifth: %v", len(entries), err)
	}
	if _, err := log.Read(1, 5, 1); !errors.Is(err, disk.ErrDamaged) || !errors.Is(log.Check(), disk.ErrDamaged) {
		t.Errorf("the fifth gave %v, and then the check %v", err, log.Check())
	}
	if lost, err := log.Rewrite(); err != nil || lost[1] != 5 {
		t.Errorf("mending lost %v: %v", lost, err)
	}
}

func TestPowerLossAtEachStepOfMendingLosesNoSoundEntry(t *testing.T) {
	original, m := vfs.NewCrashableMem(), model{}
	log := create(t, original)
	writeReleased(t, log, m, 1)
	writeReleased(t, log, m, 2)
	for steps, done := 1, false; !done; steps++ {
		memory, fuse := original.CrashClone(vfs.CrashCloneCfg{}), 1<<30
		log, _, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				fuse--
			}
			if fuse <= 0 {
				return syscall.ENOSPC
			}
			return nil
		})), "log", small)
		must(t, err)
		must(t, log.Write([]replica.Record{{Group: 1, State: []byte("state"), Release: 90}}))
		must(t, memory.Remove(log.watermarkPath()))
		fuse = steps
		_, err = log.Rewrite()
		done = err == nil
		requireOnDisk(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(steps), 0))}), m)
	}
}

// The replica may have stopped, or may have to keep its log for a child.
func TestReleasedEntriesOfAGroupThatTakesNoSnapshotDoNotHoldSpace(t *testing.T) {
	files, m := vfs.NewMem(), model{}
	log := create(t, files)
	writeReleased(t, log, m, 7)
	for i := range uint64(3000) {
		busy := []replica.Record{{State: []byte("busy"), Compact: i, Entries: []*raftpb.Entry{{Index: new(i + 1), Data: make([]byte, 1000)}}}}
		m.apply(busy)
		must(t, log.Write(busy))
	}
	if names, _ := files.List("log"); len(names) > 25 || len(log.group(7).held.Entries) != 10 {
		t.Fatalf("3 MB of writes with 60 kB live left %d segments of 16 kB, and %d entries in memory", len(names), len(log.group(7).held.Entries))
	}
	requireOnDisk(t, files, m)
}

// A busy group's snapshot is always older than its last release.
func TestSegmentsAreReusedWhileReleasesStayAheadOfSnapshots(t *testing.T) {
	files := vfs.NewMem()
	log := create(t, files)
	for i := range uint64(3000) {
		r := replica.Record{State: []byte("busy"), Entries: []*raftpb.Entry{{Index: new(i + 1), Data: make([]byte, 1000)}}}
		if i >= 100 {
			r.Compact, r.Release = i-100, i-10
		}
		must(t, log.Write([]replica.Record{r}))
	}
	if names, _ := files.List("log"); len(names) > 20 {
		t.Fatalf("3 MB of writes with 100 kB live left %d segments of 16 kB", len(names))
	}
}

func TestSegmentsThatSnapshotsFreeAtOnceAreKeptOnlyWhileTheyAreNeededAgain(t *testing.T) {
	files := vfs.NewMem()
	log, next := create(t, files), uint64(1)
	write := func(count, compactEvery uint64) (least, most int) {
		least = len(log.names)
		for end := next + count; next < end; next++ {
			r := replica.Record{State: []byte("busy"), Entries: []*raftpb.Entry{{Index: new(next), Data: make([]byte, 1000)}}}
			if next%compactEvery == 0 {
				r.Compact = next
			}
			must(t, log.Write([]replica.Record{r}))
			least, most = min(least, len(log.names)), max(most, len(log.names))
		}
		return least, most
	}
	write(400, 200)
	if least, most := write(2000, 200); least < 13 || most > least+1 {
		t.Errorf("with 13 segments freed at once, the log had from %d to %d", least, most)
	}
	if write(10*forgetFrames, 1); len(log.names) > 3+sparesMax {
		t.Errorf("%d segments are left of a log with nothing live", len(log.names))
	}
}
