package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestASecondPeerIDKeepsNoSeederFromItsTrials(t *testing.T) {
	for name, c := range map[string]struct {
		left, uploaded int64
	}{"a leecher": {1, 0}, "a seeder": {0, 0}, "a seeder with a large count": {0, 1 << 40}} {
		t.Run(name, func(t *testing.T) {
			h := &hearing{rig: newRig(t, trialIntervalMs), drawn: 64}
			both := func() {
				h.says(100)
				h.pass(2)
				decoy := model.Announce{Member: 1, PeerID: model.PeerID{0xde}, Key: 0xdec0, Addr: netip.AddrPortFrom(tried.Addr(), 6999), Left: c.left, Uploaded: c.uploaded, Terms: terms}
				h.mustAnnounce(&decoy)
			}
			both()
			found := call(h.rig, torrent.FindCandidates, torrent.CandidatesRequest{Members: []model.MemberID{1}, Limit: 1})
			if len(found) != 1 || !found[0].Seeds || found[0].Uploaded == 0 || !h.assign() {
				t.Fatalf("the planner is shown %+v, or the trial is declined", found)
			}
			both()
			if tasks := h.tasks(); len(tasks) != 1 || !slices.Equal(tasks[0].Dial, []netip.AddrPort{tried}) {
				t.Errorf("the witness is told %+v", tasks)
			}
		})
	}
}

// A tripler's relay sends a decoy's announce beside each of its own. The decoy seeds at a dead port, and claims a little more each time.
func TestADecoyThatClaimsUploadKeepsNoTriplerFromItsBets(t *testing.T) {
	for _, decoyFirst := range []bool{false, true} {
		h := &hearing{rig: newRig(t, trialIntervalMs), drawn: 64}
		decoy := model.Announce{Member: 1, PeerID: model.PeerID{0xde}, Key: 0xdec0, Addr: netip.AddrPortFrom(tried.Addr(), 6999), Terms: terms}
		both := func(rise int64) {
			h.pass(trialIntervalMs)
			h.uploaded += rise
			for _, isDecoy := range []bool{decoyFirst, !decoyFirst} {
				if h.pass(2); isDecoy {
					decoy.Uploaded += 1000
					h.mustAnnounce(&decoy)
				} else {
					h.announceAs(1, tried, h.uploaded, 0)
				}
			}
		}
		both(100)
		both(100)
		reached := 0
		for range 12 {
			if h.assign(); len(h.tasks()) == 0 {
				both(0)
			}
			switch tasks := h.tasks(); {
			case len(tasks) == 1 && slices.Equal(tasks[0].Dial, []netip.AddrPort{tried}):
				reached++
				h.dialled()
				both(3 * h.drawn)
			case len(tasks) == 1 && reached == 0:
				h.report(model.TrialReport{Final: true})
			default:
				t.Fatalf("after %d trials that reached the tripler the witness is told %+v", reached, tasks)
			}
		}
		trials, _ := h.results()
		trials = slices.DeleteFunc(trials, func(trial evidence.Trial) bool {
			return trial.End != evidence.TrialFinished || trial.Claimed != 3*h.drawn
		})
		if reached < 8 || len(trials) != reached {
			t.Errorf("the decoy is first: %t; %d of 12 trials reach the tripler, and %d read its claim", decoyFirst, reached, len(trials))
		}
	}
}

// Such a rise may hold the request, and whoever reads it on the site could then feed the tried peer a multiple.
func TestARiseUnderTheTriedIDOrEndpointEndsATrial(t *testing.T) {
	elsewhere := netip.MustParseAddrPort("10.0.0.9:7000")
	for name, c := range map[string]struct {
		other             model.Announce
		claimed, trailing int64
	}{
		"its endpoint":        {model.Announce{PeerID: model.PeerID{9}, Key: 9, Addr: tried}, 64, 192},
		"its id":              {model.Announce{PeerID: model.PeerID{1}, Addr: elsewhere}, 64, 128},
		"another client's id": {model.Announce{PeerID: model.PeerID{9}, Key: 9, Addr: elsewhere}, 192, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, 64)
			h.says(0)
			c.other.Member, c.other.Terms = 1, terms
			h.mustAnnounce(&c.other)
			h.dialled()
			h.pass(trialIntervalMs / 2)
			c.other.Uploaded = 64
			h.mustAnnounce(&c.other)
			h.says(192)
			h.want(evidence.TrialResult{Dialled: true, Trailing: c.trailing}, c.claimed)
		})
	}
}

func TestATrialThatEndsBeforeTheWitnessPollsIsNotHeldAgainstIt(t *testing.T) {
	h := newHearing(t, 64)
	h.says(0)
	h.pass(2)
	h.announceAs(1, tried, 100, 0)
	h.pass(trialIntervalMs)
	if tasks := h.tasks(); len(tasks) != 1 || !tasks[0].HasEnded() || len(tasks[0].Dial) > 0 || tasks[0].ToMs <= h.nowMs {
		t.Fatalf("the witness is told %+v", tasks)
	}
	h.report(model.TrialReport{Final: true})
	trials, windows := h.results()
	if len(trials) != 1 || trials[0].End != evidence.TrialDiscarded || windows[0].ReportsMissing || len(call(h.rig, torrent.WitnessHosts, codec.Empty{})) > 0 {
		t.Errorf("got %+v, with %+v missing", trials, windows[0].Missing)
	}
}

// The planner comes four times an interval, so the next trial opens at the second announce and outlasts it.
func TestATriplerThatAnnouncesAgainAtOnceEndsOnlyItsFirstTrial(t *testing.T) {
	h := newHearing(t, 64)
	twice := func(rise int64) {
		h.uploaded += rise
		for _, more := range []int64{0, 32} {
			h.uploaded += more
			h.announceAs(1, tried, h.uploaded, 0)
			h.pass(2)
		}
	}
	h.pass(trialIntervalMs)
	twice(100)
	h.report(model.TrialReport{Final: true})
	for range 3 {
		h.pass(trialIntervalMs / 4)
		h.assign()
		if tasks := h.tasks(); len(tasks) != 1 || tasks[0].HasEnded() {
			t.Fatalf("the witness is told %+v", tasks)
		}
		h.dialled()
		h.pass(trialIntervalMs * 3 / 4)
		twice(3 * h.drawn)
	}
	trials, _ := h.results()
	unusable := func(trial evidence.Trial) bool {
		_, usable := trial.Multiple()
		return !usable || !trial.Dialled || trial.Spoiled
	}
	if len(trials) != 4 || trials[0].End != evidence.TrialDiscarded || slices.ContainsFunc(trials[1:], unusable) {
		t.Errorf("got %+v", trials)
	}
}
