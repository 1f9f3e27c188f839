package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// adds announces a rise after a time.
func (h *hearing) adds(afterMs, rise int64) model.AnnounceReply {
	h.pass(afterMs)
	h.uploaded += rise
	return h.announceAs(1, tried, h.uploaded, 0)
}

func TestACheatThatSplitsItsClaimsPassesNoTrial(t *testing.T) {
	for name, reportedFirst := range map[string]bool{"after the report": true, "before the report": false} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, 64)
			h.says(100)
			if reportedFirst {
				h.dialled()
			}
			h.says(h.drawn)
			h.adds(2, h.drawn)
			h.dialled()
			h.adds(trialIntervalMs/3, h.drawn)
			if trials, _ := h.results(); len(trials) != 1 || trials[0].Passed() || trials[0].Claimed != 64 || trials[0].WholeClaim() != 192 {
				t.Errorf("it claimed three times the request, and the trials are %+v", trials)
			}
		})
	}
}

// An enemy reads the first rise on the site, and downloads more before the client's other timer runs out.
func TestAnAnnounceByAnotherURLOrAddressIsNotEarly(t *testing.T) {
	for name, c := range map[string]struct {
		second model.Announce
		later  int64
	}{
		"the same timer": {model.Announce{URL: 1, Addr: tried}, 128},
		"another URL":    {model.Announce{URL: 3, Addr: tried}, 0},
		"IPv6":           {model.Announce{URL: 1, Addr: netip.MustParseAddrPort("[2001:db8::1]:6881")}, 0},
	} {
		for _, reportedFirst := range []bool{false, true} {
			h := newHearing(t, 64)
			send := func(a model.Announce, afterMs, rise int64) {
				h.pass(afterMs)
				h.restart()
				h.uploaded += rise
				a.Member, a.PeerID, a.Uploaded, a.Terms = 1, model.PeerID{1}, h.uploaded, terms
				h.mustAnnounce(&a)
			}
			if h.says(0); reportedFirst {
				h.dialled()
			}
			send(model.Announce{URL: 1, Addr: tried}, trialIntervalMs, 64)
			send(c.second, trialIntervalMs/4, 128)
			h.dialled()
			if trials, _ := h.results(); len(trials) != 1 || trials[0].Later != c.later || trials[0].Trailing != 128-c.later {
				t.Errorf("%s, reported first: %t: got %+v", name, reportedFirst, trials)
			}
		}
	}
}

func TestATrialsTailTakesOnlyWhatNobodyElseCanHaveFetched(t *testing.T) {
	serving := func(h *hearing) {
		call(h.rig, torrent.Assign, torrent.Assignments{{
			ID: 5, Kind: model.AuditServing, Member: 1, Host: 8, Witness: "w", Addr: oneTimePort, Shown: true, TakeBytes: 1 << 20,
			Period: model.Period{FromMs: h.nowMs, ToMs: h.nowMs + trialIntervalMs},
		}})
	}
	for name, c := range map[string]struct {
		level     model.Level
		meanwhile func(*hearing)
		trailing  int64
	}{
		"alone":           {model.LevelMax, func(*hearing) {}, 128},
		"at level 3":      {model.Level3, func(*hearing) {}, 0},
		"too late":        {model.LevelMax, func(h *hearing) { h.says(0) }, 0},
		"a leecher":       {model.LevelMax, func(h *hearing) { h.announceAs(2, netip.MustParseAddrPort("10.0.0.2:1"), 0, 1<<20) }, 0},
		"the next trial":  {model.LevelMax, func(h *hearing) { h.assign() }, 0},
		"a serving audit": {model.LevelMax, serving, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearingAt(t, c.level, 64)
			h.says(0)
			h.dialled()
			h.says(64)
			c.meanwhile(h)
			h.says(128)
			trials, _ := h.results()
			if got := trials[0]; !got.Passed() || got.Later != 0 || got.Trailing != c.trailing || got.InflatesLate() != (c.trailing > 0) {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestATrialsTailChangesNoReply(t *testing.T) {
	h := newHearing(t, 64)
	h.says(0)
	h.dialled()
	h.says(64)
	if reply := h.says(128); reply.Leechers != 0 {
		t.Errorf("got %+v", reply)
	}
}

func TestACheatThatKeepsAnnouncingEndsOnlyItsFirstTrial(t *testing.T) {
	h := newHearing(t, 4096)
	h.says(100)
	h.adds(2, 32)
	h.report(model.TrialReport{Final: true})
	for range 2 {
		h.assign()
		h.adds(2, 32)
		if tasks := h.tasks(); len(tasks) != 1 || tasks[0].HasEnded() {
			t.Fatalf("the witness is told %+v", tasks)
		}
		h.report(model.TrialReport{Ports: []netip.AddrPort{oneTimePort}})
		if reply := h.adds(2000, 32); len(reply.Peers4) == 0 {
			t.Fatal("the witness's port is not named")
		}
		h.report(model.TrialReport{Final: true, Requested: true, Connections: 1, ConnectedAtMs: h.nowMs})
		h.adds(2000, 3*h.drawn)
	}
	trials, _ := h.results()
	if len(trials) != 3 || trials[0].End != evidence.TrialDiscarded {
		t.Fatalf("got %+v", trials)
	}
	for _, trial := range trials[1:] {
		if _, usable := trial.Multiple(); !usable || !trial.Hasty || trial.Spoiled || trial.Claimed != 32 {
			t.Errorf("got %+v", trial)
		}
	}
}

// Otherwise the swarm would be left alone after three trials, and a referral needs nine.
func TestATrialThatEndsAtTheLastEarlyAnnounceKeepsTheMemberHasty(t *testing.T) {
	h := newHearing(t, 64)
	h.says(100)
	h.adds(2, 1<<20)
	h.report(model.TrialReport{Final: true})
	for i := range 4 {
		h.assign()
		h.adds(2, 0)
		h.adds(2, 1<<20)
		if tasks := h.tasks(); len(tasks) != 1 || tasks[0].HasEnded() {
			t.Fatalf("after %d such trials the witness is told %+v", i, tasks)
		}
		h.dialled()
	}
}
