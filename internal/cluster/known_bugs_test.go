package cluster

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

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
	knownbug.ExpectUnsized(t, mended(), "the directory's history has a gap on node 1")
}
