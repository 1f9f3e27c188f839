package cluster

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// holdOpen keeps an engine from closing until release. It stands in for Pebble's search for a flipped bit on starved cores.
func holdOpen(t *testing.T, e *engine) (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	e.inbox.enqueue(func() {
		e.tasks.Go(func() { <-released })
		close(held)
	})
	<-held
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return release
}

// expectReplacement holds a stopped engine for longer than a node that is ending would wait.
func (r *rig) expectReplacement(i int, e *engine, release func()) {
	r.await("the engine to stop", func() bool { return e.ctx.Err() != nil })
	time.Sleep(stopWaitMax + time.Second)
	release()
	r.await("an exit or a new engine", func() bool { return r.node(i).Err() != nil || r.node(i).engine.Load() != e })
	must(r.t, r.node(i).Err())
	r.awaitWhole()
}

func TestANodeThatIsSlowToCloseItsDamagedArchiveGoesOn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	r := newRig(t)
	strike := r.badSector(2, 1)
	l := r.loadAndStop()
	r.forgetBlocks(2)
	e := r.node(2).engine.Load()
	release := holdOpen(t, e)
	strike()
	e.scrubSoon()
	r.expectReplacement(2, e, release)
	l.check(2)
}

func TestANodeThatIsSlowToCloseAfterAFullDiskGoesOn(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		e := r.node(2).engine.Load()
		release := holdOpen(t, e)
		e.stop(errSpaceAgain)
		r.expectReplacement(2, e, release)
	})
}

func TestANodeThatWaitsForItsStoreCanBeStopped(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.configs[2].files, r.configs[2].Logger = vfs.NewMem(), slog.New(slog.DiscardHandler) // its store is closed after the test
		e := r.found().node(2).engine.Load()
		holdOpen(t, e)
		e.stop(errSpaceAgain)
		go func() { _ = r.node(2).Close() }()
		r.await("the node to stop", func() bool { return r.node(2).Err() != nil })
		if err := r.node(2).Err(); !errors.Is(err, errStuck) {
			t.Errorf("the node stopped with %v", err)
		}
	})
}

// The four writes stand in for those of a snapshot that is under way.
func TestANodeWithASlowDiskStopsWithoutAnError(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.configs[2].files = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "membership") {
				time.Sleep(stopWaitMax / 3)
			}
			return nil
		}))
		e := r.found().node(2).engine.Load()
		release := holdOpen(t, e)
		go func() {
			defer release()
			for range 4 {
				e.noteWrite(e.store.NoteRemoved())
			}
		}()
		must(t, r.node(2).Close())
	})
}
