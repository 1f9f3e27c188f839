package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (w *witnessed) joinUnderOneID() {
	w.Helper()
	w.must(w.send(model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}))
}

func TestABriefSilentStayBeforeAReusedPeerIDIsWaitedFor(t *testing.T) {
	w := newWitnessed(t)
	w.joinUnderOneID()
	w.wait(1)
	atMs := w.claim()
	w.wait(2)
	w.joinUnderOneID()
	w.wait(20)
	w.report(1, w.nowMs-20_000, w.nowMs, true)
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("the first stay never reported, and the claim made in it is sealed as complete")
	}
}

// The witness's clock is an hour ahead, and its report is ten seconds late. Or its first stay was silent, and it reused the
// peer id for a second, by a clock that is ten seconds less ahead. Only a wait is safe in both.
func TestAReusedPeerIDWithAWrongClockSendsWhatARetryDoes(t *testing.T) {
	w := newWitnessed(t)
	w.joinUnderOneID()
	stampMs := w.nowMs + 3_600_000
	w.wait(5)
	atMs := w.claim()
	w.wait(5)
	w.joinUnderOneID()
	w.wait(60)
	w.report(1, stampMs, stampMs+60_000, true)
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("a stay may be unreported, and the claim is sealed as complete")
	}
}

// The join comes again after the end that the late final report then shows. A second stay that lost its reports sends the same.
func TestAJoinAfterAStaysEndIsWaitedForThoughItsFinalReportIsLater(t *testing.T) {
	for _, joinsAgain := range []bool{false, true} {
		w := newWitnessed(t)
		w.joinUnderOneID()
		beganMs := w.nowMs
		if w.wait(60); joinsAgain {
			w.joinUnderOneID()
		}
		w.wait(5)
		atMs := w.claim()
		w.wait(30)
		w.report(1, beganMs, beganMs+20_000, true)
		if w.wait(600); w.lacksReports(atMs) != joinsAgain {
			t.Errorf("the join comes again: %t; the claim lacks a report: %t", joinsAgain, !joinsAgain)
		}
	}
}

// In each row a silent stay and a second one under its peer id send what a retried join does.
func TestAJoinThatPassesForARetryLeavesItsTimeInDoubt(t *testing.T) {
	for _, row := range []struct {
		apartSec, aheadMs int64
		joinsAgain        bool
	}{{0, 0, true}, {5, 3_600_000, true}, {5, -3_600_000, true}, {5, 3_600_000, false}} {
		w := newWitnessed(t)
		w.joinUnderOneID()
		w.wait(1)
		atMs := w.claim()
		if w.wait(int(row.apartSec)); row.joinsAgain {
			w.joinUnderOneID()
		}
		w.wait(20)
		w.report(1, w.nowMs-20_000+row.aheadMs, w.nowMs+row.aheadMs, true)
		w.restart()
		w.wait(600)
		doubted := slices.ContainsFunc(w.windows, func(in evidence.Inputs) bool {
			return in.Window.FromMs < atMs && atMs <= in.Window.ToMs && in.MayLackReports(model.Period{})
		})
		if doubted != row.joinsAgain {
			t.Errorf("%+v: the claim's reports are in doubt: %t", row, doubted)
		}
	}
}

// The first of two stays under one peer id never reports. The second begins within two seconds, or has a wrong clock.
func TestASilentStayUnderAReusedPeerIDIsWaitedFor(t *testing.T) {
	unmarked := 0
	for apartSec, aheadMs := range map[int]int64{0: 0, 5: 3_600_000} {
		w := newWitnessed(t)
		w.joinUnderOneID()
		w.wait(1)
		atMs := w.claim()
		w.wait(apartSec)
		w.joinUnderOneID()
		w.wait(20)
		w.report(1, w.nowMs-20_000+aheadMs, w.nowMs+aheadMs, true)
		if w.wait(600); !w.lacksReports(atMs) {
			unmarked++
		}
	}
	if unmarked > 0 {
		t.Errorf("%d claims in a silent stay are sealed as complete", unmarked)
	}
}

// The witness crashes before it has noted a report's answer. It returns with that report, and a new stay's join.
func TestAJoinBehindAResentReportIsWaitedFor(t *testing.T) {
	w := newWitnessed(t)
	w.joinUnderOneID()
	w.wait(20)
	report := model.WitnessEvent{InfoHash: hashOf(1), Host: 1, Witness: "w", Report: &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: w.nowMs - 20_000, ToMs: w.nowMs}}}
	w.must(w.send(report))
	w.wait(600)
	w.must(w.postEvents(report, model.WitnessEvent{InfoHash: hashOf(1), Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}))
	w.claim()
	w.wait(70)
	atMs := w.claim()
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("the second stay never reported, and the claim made in it is sealed as complete")
	}
}

// The witness takes a peer id for each process. It crashes in its second stay, whose join has overtaken the first one's final report.
func TestANewPeerIDErasesNoSilentStay(t *testing.T) {
	w := newWitnessed(t)
	w.joinUnderOneID()
	beganMs := w.nowMs
	w.wait(21)
	w.joinUnderOneID()
	w.report(1, beganMs, beganMs+20_000, true)
	w.wait(5)
	atMs := w.claim()
	w.wait(5)
	w.must(w.send(model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000), PeerID: model.PeerID{2}}}))
	w.wait(5)
	w.report(1, w.nowMs-5000, w.nowMs, true)
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("the second stay never reported, and the claim made in it is sealed as complete")
	}
}

func TestTheJoinsOfAMachineInArrearsPutNothingInDoubt(t *testing.T) {
	for _, final := range []bool{true, false} {
		w := newWitnessed(t)
		w.joinUnderOneID()
		w.wait(20)
		w.report(1, w.nowMs-20_000, w.nowMs, final)
		var atMs int64
		var refusal error
		for minute := range 40 {
			if final {
				_ = w.send(model.WitnessEvent{Host: 1, Witness: "silent", Join: &model.WitnessJoin{Addr: addrOf(1001), PeerID: model.PeerID{byte(minute)}}})
			}
			if !final || minute >= 25 {
				refusal = w.send(model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}})
			}
			atMs = w.claim()
			w.wait(60)
		}
		w.wait(600)
		i := slices.IndexFunc(w.windows, func(in evidence.Inputs) bool { return in.Window.FromMs < atMs && atMs <= in.Window.ToMs })
		if doubted := w.windows[i].MayLackReports(model.Period{}); doubted || refusal == nil {
			t.Errorf("the stay has a final report: %t; its last join gets %v, and the last claim is in doubt: %t", final, refusal, doubted)
		}
	}
}
