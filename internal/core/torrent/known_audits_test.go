package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// An honest client says the same if an enemy reads its first claim on the site, and then downloads twice as much.
func TestKnownBugACheatThatSplitsItsClaimsPassesEveryTrial(t *testing.T) {
	h := newHearing(t, 64)
	h.says(100)
	h.dialled()
	h.says(h.drawn)
	h.pass(2)
	h.announceAs(1, tried, h.uploaded+2*h.drawn, 0)
	trials, _ := h.results()
	if len(trials) != 1 {
		t.Fatalf("got %+v", trials)
	}
	knownbug.ExpectUnsized(t, !trials[0].Passed(), "it claimed three times the request, and the trial is %+v", trials[0])
}

func TestKnownBugACheatThatKeepsAnnouncingEndsEveryTrial(t *testing.T) {
	h := newHearing(t, 64)
	h.says(100)
	running := 0
	for range 3 {
		h.pass(2)
		h.uploaded += 32
		h.announceAs(1, tried, h.uploaded, 0)
		if tasks := h.tasks(); len(tasks) == 1 && !tasks[0].HasEnded() {
			running++
		}
		h.report(model.TrialReport{Final: true})
		h.assign()
	}
	knownbug.ExpectUnsized(t, running > 0, "each trial has ended 2 ms after it opened")
}
