package cluster

import (
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Node 2 is down throughout, so the damaged block of node 1 is the last copy once node 3 has lost its disk.
// No backup has that history; see TestABackupMendsHistoryThatNoNodeHas.
func TestKnownBugHistoryWithNoSoundCopyIsNeverMended(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	r := newRig(t).found()
	r.kill(1)
	r.writeHistory(2000)
	r.writeHistory(3000)
	r.spoilBesideALostDisk(r.onlyTable(0), 2)
	mended := func() bool { return r.node(0).engine.Load().groups[fsm.Directory].archive.Complete() }
	r.await("the gap in the history", func() bool { return !mended() })
	time.Sleep(4 * fetchesBeforeJoin * fetchEvery)
	err := r.node(0).History(fsm.Directory, math.MaxUint64, io.Discard)
	if !mended() && !errors.Is(err, fsm.ErrUnavailable) {
		t.Errorf("reading a history with a gap gives %v", err)
	}
	knownbug.ExpectUnsized(t, mended(), "reading node 1's history gives %v", err)
}
