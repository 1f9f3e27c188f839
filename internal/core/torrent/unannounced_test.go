package torrent_test

import (
	"maps"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The restore has lost a pause and a resume, so the bytes wait for their numbers until a tick counts them.
func TestADownloadThatWaitsAcrossARestoreIsFree(t *testing.T) {
	for _, percent := range []uint16{0, 50, 100} {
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
			if byPercent := r.downloads(); !maps.Equal(byPercent, map[model.Percent]int64{0: 30}) {
				t.Errorf("at %d%%, the bytes by multiplier are %v", percent, byPercent)
			}
		}
	}
}

func TestBytesThatATickCountsLeaveOutWhatAnotherTrackerHasPaid(t *testing.T) {
	r := newSiteRig(t)
	send := func(seq uint64, event model.Event, uploaded int64) {
		a := saying(peerOf(1, 1), event, uploaded, 0, 0)
		a.Seq = seq
		r.send(a, 0)
	}
	send(1, model.EventStarted, 0)
	send(2, model.EventNone, 100)
	r.importPeers(saying(peerOf(1, 1), 0, 30, 0, 0))
	send(6, model.EventNone, 40)
	r.pass(usualIntervalMs)
	expectNumber(t, "upload", r.totals().uploaded, 110)
}

func TestADownloadThatATickCountsIsNoHiddenOne(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), privatePeer(1, terms.Size)
	r.offerCanaries(3)
	send := func(seq uint64, event model.Event, downloaded, had int64) {
		a.Seq, a.Event, a.Downloaded, a.Left = seq, event, downloaded, terms.Size-had
		r.mustAnnounce(new(*a))
		r.pass(usualIntervalMs)
	}
	send(1, model.EventStarted, 0, 0)
	send(2, model.EventNone, terms.Size/2, terms.Size/2)
	send(5, model.EventNone, terms.Size/8, terms.Size*5/8) // a pause and a resume are lost
	expectNumber(t, "download", r.totals().downloaded, terms.Size*5/8)
	for range 4 {
		r.pass(usualIntervalMs)
		for _, inputs := range r.finalize() {
			for _, told := range inputs.Unreported {
				expectNumber(t, "the hidden download", told.Seen, 0)
			}
		}
	}
}
