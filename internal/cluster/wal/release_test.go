package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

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
			if held := log.group(r.Group).Entries; r.Release > 0 && len(held) > 0 && held[0].GetIndex() <= r.Release {
				t.Fatalf("seed %d: entry %d is still in memory", seed, held[0].GetIndex())
			}
			if i%100 == 0 {
				_, saved, err := Open(files, "log", Options{Store: small.Store, ReadOnly: true})
				if must(t, err); !bytes.Equal(model(saved).encode(), m.encode()) {
					t.Fatalf("seed %d: the disk lacks something after %d records", seed, i)
				}
			}
		}
	}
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
