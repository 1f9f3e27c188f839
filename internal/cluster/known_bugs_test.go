package cluster

import (
	"log/slog"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAnEmptyNodeGreetsARemovedOne(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, !greetsRemovedNode(t, "store"), "a node with an empty disk that has met no other takes a removed node's certificate")
}

// Node 2 is down throughout, so the damaged block of node 1 is the last copy once node 3 has lost its disk.
func TestKnownBugHistoryWithNoSoundCopyIsNeverMended(t *testing.T) {
	t.Parallel()
	r := newRig(t).found()
	r.kill(1)
	r.writeHistory(2000)
	r.writeHistory(3000)
	r.spoilBesideALostDisk(r.onlyTable(0), 2)
	mended := func() bool { return r.node(0).engine.Load().groups[fsm.Directory].archive.Complete() }
	r.await("the gap in the history", func() bool { return !mended() })
	time.Sleep(4 * fetchesBeforeJoin * fetchEvery)
	knownbug.Expect(t, mended(), "the directory's history has a gap on node 1")
}

// The held task stands in for Pebble's search for a flipped bit, which can take as long on starved cores.
func TestKnownBugANodeThatIsSlowToCloseItsDamagedArchiveExits(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.configs[2].Logger = slog.New(slog.DiscardHandler) // its store may be closed after the test
	strike := r.badSector(2, 1)
	r.loadAndStop()
	r.forgetBlocks(2)
	e := r.node(2).engine.Load()
	held, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	e.inbox.enqueue(func() {
		e.tasks.Go(func() { <-release })
		close(held)
	})
	<-held
	strike()
	e.scrubSoon()
	r.await("an exit or a new archive", func() bool { return r.node(2).Err() != nil || r.node(2).engine.Load() != e })
	knownbug.Expect(t, r.node(2).Err() == nil, "the node has stopped: %v", r.node(2).Err())
}
