package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The restore has lost a pause and a resume, so the bytes wait for their numbers until a tick counts them.
func TestADownloadThatWaitsAcrossARestoreGetsTheRuleThatTheSiteRepeats(t *testing.T) {
	for percent, want := range map[uint16]int64{0: 0, 50: 15, 100: 30} {
		for _, countsDuringTheMove := range []bool{false, true} {
			r := newSiteRig(t)
			send := func(seq uint64, event model.Event, downloaded, left int64) {
				a := saying(peerOf(1, 1), event, 0, downloaded, left)
				a.Seq = seq
				r.send(a, 0)
			}
			send(1, model.EventStarted, 0, 1000)
			send(2, model.EventNone, 100, 900)
			r.charged()
			r.directory.NoteRestore(r.nowMs)
			r.restore(100, usualIntervalMs)
			r.setMovingIn(true)
			send(5, model.EventNone, 30, 870)
			if countsDuringTheMove {
				r.pass(usualIntervalMs)
			}
			r.setDownPercent(percent)
			r.setMovingIn(false)
			r.pass(usualIntervalMs)
			if charged := r.settle(); charged != want {
				t.Errorf("at %d%%, %d bytes are charged for %d", percent, charged, want)
			}
		}
	}
}
