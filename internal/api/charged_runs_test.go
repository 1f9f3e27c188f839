package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The client hides half of its download, and pauses. It resumes under its peer id, and reports the other half.
func TestAChargeLeavesAResumedDownloadAlone(t *testing.T) {
	const half = hauntedBytes / 2
	for _, last := range []model.Event{model.EventStopped, model.EventNone} { // its stopped may be lost
		h := haunt(t)
		h.show(0, half)
		h.seeder.Uploaded, h.ghost.Left, h.silent = half, half, true
		h.announce(h.ghost, last)
		h.charge()
		h.settle()
		h.announce(h.ghost, model.EventStarted)
		h.pass(60_000)
		h.ghost.Downloaded, h.ghost.Left, h.seeder.Uploaded, h.silent = half, 0, hauntedBytes, false
		if k, downloaded := h.settle(); downloaded != hauntedBytes || k.Open != 0 {
			t.Errorf("after the event %v, %d bytes are billed with %+v", last, downloaded, k)
		}
	}
}

// A web seed brings the first half, which is missing from downloaded. The next run cannot report the other half until it has been charged.
func TestAChargeAfterARestartIsNotBilledAgain(t *testing.T) {
	const half = hauntedBytes / 2
	h := haunt(t)
	h.show(0, half)
	h.ghost.PeerID[1], h.ghost.Left = 1, half
	h.announce(h.ghost, model.EventStarted)
	h.pass(60_000)
	h.show(half, hauntedBytes)
	h.seeder.Uploaded, h.silent = half, true
	h.charge()
	h.settle()
	h.ghost.Downloaded, h.ghost.Left, h.silent = half, 0, false
	if k, downloaded := h.settle(); downloaded != half {
		t.Errorf("billed %d with %+v", downloaded, k)
	}
}
