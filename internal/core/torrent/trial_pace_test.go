package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// claim finishes the assigned trial with a multiple of the request, and assigns the next.
func (h *hearing) claim(times int64) {
	h.says(0)
	h.dialled()
	h.says(times * h.drawn)
	h.assign()
}

func (h *hearing) history() window.TrialHistory {
	return call(h.rig, torrent.FindCandidates, torrent.CandidatesRequest{Members: []model.MemberID{1}, Limit: 1})[0].Trials
}

func TestTheIntervalIsShortOnlyWhileTrialsShowAnExcess(t *testing.T) {
	h := newHearing(t, 64)
	short := func() bool { return h.says(0).IntervalSec <= 330 }
	h.claim(3)
	if !short() {
		t.Error("the interval is long after an excess")
	}
	h = newHearing(t, 64)
	h.claim(1)
	if short() {
		t.Error("the interval is short after a pass")
	}
}

func TestSilentWitnessesDoNotEndASwarmsTrials(t *testing.T) {
	h := newHearing(t, 64)
	h.claim(3)
	for range 20 {
		for range 4 {
			h.says(0)
		}
		h.assign()
	}
	if history := h.history(); !history.Promising() {
		t.Errorf("after 20 missing reports the history is %+v", history)
	}
}

// A host that discards all it gets must not keep the swarm to itself.
func TestADiscardedTrialIsRetriedOnceByItsHost(t *testing.T) {
	h := newHearing(t, 64)
	h.claim(3)
	for _, want := range []model.HostID{7, 0} {
		h.says(0)
		h.report(model.TrialReport{Final: true})
		if history := h.history(); history.Retry != want || !history.Promising() {
			t.Errorf("got %+v, want a retry by host %d", history, want)
		}
		h.assign()
	}
}
