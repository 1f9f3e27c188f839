package cluster

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// versioned is tally with a format version in front of its snapshot, as every real machine has.
type versioned struct {
	*tally
	version uint8
}

func (m *versioned) Code(c *codec.Coder) {
	codec.Version(c, "tally snapshot", m.version)
	m.tally.Code(c)
}
func (m *versioned) Snapshot(dst []byte) []byte { return codec.Append(dst, m) }
func (m *versioned) Restore(data []byte) error  { return codec.Decode(data, m) }

func release(version uint8) fsm.Factory {
	return func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
		return &versioned{newTally(group, archive).(*tally), version}
	}
}

func TestAnOlderBuildLeavesNewerSnapshotsAlone(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.factory = release(2)
		l := r.found().startLoad()
		for i := range 3 {
			r.awaitCount("snapshots", 12, func() uint64 { return r.counter(i, "snapshots_taken") })
		}
		l.stop()
		for i := range 3 {
			must(t, r.node(i).Close())
		}

		r.factory = release(1)
		for i := range 3 {
			r.start(i)
			r.await("the older build stop", func() bool { return r.node(i).Err() != nil })
			if err := r.node(i).Err(); !errors.Is(err, codec.ErrTooNew) {
				t.Fatalf("node %d stopped with %v", i+1, err)
			}
		}

		r.factory = release(2)
		for i := range 3 {
			r.start(i)
		}
		r.awaitWhole()
		l.check(0, 1, 2)
	})
}

func contents(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

// The identity's first byte is what every release checks first.
func TestAStoreOfAHigherLevelIsRefusedUntouched(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		path := filepath.Join(r.configs[0].DataDir, "store", "identity")
		store := r.node(0).engine.Load().store
		must(t, errors.Join(store.RaiseLevel(model.Level2), store.RaiseLevel(model.Level1)))
		r.kill(0)
		identity, err := disk.ReadFile(vfs.Default, path, 1<<10)
		must(t, err)
		if identity[0] != byte(model.LevelMax) {
			t.Fatalf("the identity has version %d", identity[0])
		}
		r.start(0)
		if level := r.node(0).engine.Load().store.Level(); level != model.LevelMax {
			t.Fatalf("the store opens at level %d", level)
		}
		r.kill(0)

		identity[0] = byte(model.LevelMax + 1)
		must(t, disk.WriteFile(vfs.Default, path, identity))
		before := contents(t, r.configs[0].DataDir)
		if err := r.tryStart(0); !errors.Is(err, codec.ErrTooNew) {
			t.Fatalf("the start gave %v", err)
		}
		if !maps.Equal(before, contents(t, r.configs[0].DataDir)) {
			t.Fatal("the refusal changed the data directory")
		}
	})
}
