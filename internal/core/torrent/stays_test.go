package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestASecondStayUnderOnePeerIDIsWaitedFor(t *testing.T) {
	if !lacksReportsOfASecondStay(t, 1000) {
		t.Error("the second join is taken for a retry of the first, which it equals")
	}
}

// Its events equal those of a witness with a right clock and a prompt join, whose gap lies after the claim.
func TestASlowJoinMovesNoGapOfAClockThatIsAhead(t *testing.T) {
	if !lacksReportsAfterASlowJoin(t, 3000, true) {
		t.Error("the report on the 2 s after the join is missing, and the claim made in them is sealed as complete")
	}
}

// The first stay's report is nearer to the second's join, so each stay is given the other's reports.
func TestTwoStaysOfAWrongClockShareTheirGaps(t *testing.T) {
	const aheadMs = 41_000
	w := newWitnessed(t)
	w.wait(45)
	w.must(w.join(1, 0))
	firstMs := w.nowMs + aheadMs
	w.wait(5)
	atMs := w.claim()
	w.wait(15)
	w.must(w.join(1, 0))
	secondMs := w.nowMs + aheadMs
	w.wait(30)
	w.report(1, firstMs, firstMs+500, false)
	w.wait(10)
	w.report(2, secondMs+20_000, secondMs+40_000, true)
	w.report(1, secondMs, secondMs+20_000, false)
	w.wait(600)
	if !w.lacksReports(atMs) {
		t.Error("the first stay's last report is missing, and the claim made in it is sealed as complete")
	}
}

// Its events equal those of a witness that numbers on, joins slowly, and has its clock set forward between its stays.
func TestAClockThatIsSetForwardHidesNoLostFirstReport(t *testing.T) {
	const behindMs = 41_000
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	w.wait(5)
	w.report(1, w.nowMs-5000-behindMs, w.nowMs-behindMs, true)
	w.wait(5)
	w.must(w.join(1, 0))
	w.wait(10)
	atMs := w.claim()
	w.wait(30)
	w.report(2, w.nowMs-20_000-behindMs, w.nowMs, true)
	w.wait(600)
	if !w.lacksReports(atMs) {
		t.Error("the second stay's first report is missing, and the claim made in it is sealed as complete")
	}
}

// A request with a whole stay is sent again, after a time-out or later.
func TestAStayThatIsSentAgainOwesNothing(t *testing.T) {
	for name, together := range map[string]bool{"w": true, model.NameOfStay("w", "first"): false} {
		w := newWitnessed(t)
		stay := torrent.WitnessEvents{
			{Host: 1, Witness: name, InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: addrOf(1000)}},
			{Host: 1, Witness: name, InfoHash: hashOf(1), Report: &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: w.nowMs - 1000, ToMs: w.nowMs}, Final: true}},
		}
		w.must(w.postEvents(stay...))
		if w.wait(5); !together {
			stay = stay[:1]
		}
		w.must(w.postEvents(stay...))
		w.wait(5)
		atMs := w.claim()
		if w.wait(600); w.lacksReports(atMs) {
			t.Errorf("%q owes a report", name)
		}
	}
}

// Its first stay never reported, and was given up.
func TestASilentStayLeavesNoDoubtOnALaterOneWithARightClock(t *testing.T) {
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	w.wait(600)
	w.claim()
	w.must(w.join(1, 0))
	var atMs int64
	for seq := range uint64(10) {
		w.wait(30)
		w.report(seq+1, w.nowMs-30_000, w.nowMs, seq == 9)
		if claimedMs := w.claim(); seq == 3 {
			atMs = claimedMs
		}
	}
	if w.wait(600); w.lacksReports(atMs) {
		t.Error("the later stay's claim lacks a report")
	}
}

// Each join takes 100 ms, and each report 500. The API turns numbers with a first_seq into those from 1.
func TestAWitnessThatNumbersOnOwesNothingAfterASlowFirstReportIfItSaysSo(t *testing.T) {
	for second, want := range map[uint64]bool{1: false, 2: true} {
		w := newWitnessed(t)
		for _, seq := range []uint64{1, second} {
			w.wait(5)
			w.must(w.join(1, 0))
			w.wait(5)
			w.report(seq, w.nowMs-5100, w.nowMs-500, true)
		}
		atMs := w.claim()
		if w.wait(600); w.lacksReports(atMs) != want {
			t.Errorf("the second stay begins with number %d; the claim lacks a report: %t", second, !want)
		}
	}
}

// The witness was cut off for longer than the deadline, and begins again with its join.
func TestAnEqualJoinReopensAStayThatWasGivenUp(t *testing.T) {
	for _, delivers := range []bool{true, false} {
		w := newWitnessed(t)
		join := model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}
		w.must(w.send(join))
		joinedMs := w.nowMs
		w.wait(600)
		w.claim()
		w.wait(60)
		w.must(w.send(join))
		w.wait(5)
		atMs := w.claim()
		if delivers {
			w.report(1, joinedMs, w.nowMs, true)
		}
		if w.wait(600); w.lacksReports(atMs) == delivers {
			t.Errorf("it delivers its report: %t; the claim lacks one: %t", delivers, delivers)
		}
	}
}

func TestASecondStayWhoseEqualJoinOvertakesTheFirstsEndIsWaitedFor(t *testing.T) {
	w := newWitnessed(t)
	join := model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}
	w.must(w.send(join))
	w.wait(1)
	w.must(w.send(join))
	w.report(1, w.nowMs-1000, w.nowMs, true)
	w.wait(5)
	atMs := w.claim()
	w.wait(600)
	if !w.lacksReports(atMs) {
		t.Error("the second stay never reported, and the claim made in it is sealed as complete")
	}
}

// The second stay's join passes for a retry of the repeated one, whose deadline comes sooner.
func TestEachEqualJoinIsWaitedForUntilItsOwnDeadline(t *testing.T) {
	w := newWitnessed(t)
	join := model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}
	w.must(w.send(join))
	w.wait(20)
	w.report(1, w.nowMs-20_000, w.nowMs, true)
	w.must(w.send(join))
	w.wait(100)
	w.must(w.send(join))
	w.wait(110)
	w.claim()
	w.wait(60)
	atMs := w.claim()
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("the claim spans the last seconds before the second stay's deadline, and is sealed as complete")
	}
}

// The first stay ends just after its join is acknowledged, and the second begins when its own is. Both joins lose an answer in an outage.
// Without its name the second would send what a silent stay and a later one under its peer id do.
func TestJoinsThatAreRetriedInAnOutageLeaveNoDebt(t *testing.T) {
	for _, clockMs := range []int64{0, 200, -8000, 3_600_000, -3_600_000} {
		for _, outage := range []int{0, 1, 40, 125} {
			w := newWitnessed(t)
			var name string
			report := func(seq uint64, fromMs, toMs int64, final bool) {
				w.must(w.send(model.WitnessEvent{Host: 1, Witness: name, Report: &model.WitnessReport{Seq: seq, Period: model.Period{FromMs: fromMs, ToMs: toMs}, Final: final}}))
			}
			join := func(id int) {
				name = model.NameOfStay("w", string(rune('0'+id)))
				event := model.WitnessEvent{Host: 1, Witness: name, Join: &model.WitnessJoin{PeerID: model.PeerID(hashOf(id)), Addr: addrOf(1000)}}
				w.must(w.send(event))
				w.wait(outage)
				w.must(w.send(event))
			}
			beganMs := w.nowMs + clockMs
			join(1)
			report(1, beganMs, w.nowMs+clockMs+1, true)
			w.wait(3)
			join(2)
			beganMs = w.nowMs + clockMs
			w.wait(30)
			atMs := w.claim()
			report(2, beganMs+15_000, beganMs+30_000, true)
			report(1, beganMs, beganMs+15_000, false)
			if w.wait(300); w.lacksReports(atMs) {
				t.Errorf("with a clock off by %d ms and outages of %d s, the claim lacks a report", clockMs, outage)
			}
		}
	}
}

// The node is paused after it has looked for the sender. By a clock that is behind, the stay had ended before that look.
func TestARetriedJoinThatIsLoggedAfterTheNextPeerIDOpensNoStay(t *testing.T) {
	const behindMs = 1500
	w := newWitnessed(t)
	node, beganMs := &pausing{Caller: w.rig}, w.nowMs
	join := model.WitnessEvent{Host: 1, Witness: "w", InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: addrOf(1000)}}
	w.must(w.send(join))
	w.wait(5)
	_ = torrent.WitnessWhileAwaited(node, group, torrent.WitnessEvents{join}, stillThere)
	w.wait(1)
	w.report(1, beganMs-behindMs, w.nowMs-behindMs, true)
	w.must(w.join(1, 0))
	node.resume()
	w.wait(20)
	atMs := w.claim()
	w.report(1, w.nowMs-20_000-behindMs, w.nowMs-behindMs, true)
	if w.wait(600); w.lacksReports(atMs) {
		t.Error("both stays are complete, and the claim lacks a report")
	}
}

func TestAJoinThatWasProposedBeforeTheSwitchOpensNoSecondStay(t *testing.T) {
	w := newWitnessedAt(t, model.Level3)
	join := model.WitnessEvent{Host: 1, Witness: "w", InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: addrOf(1000)}}
	w.must(w.send(join))
	w.wait(5)
	w.report(1, w.nowMs-5000, w.nowMs, true)
	w.raiseToLevel4()
	call(w.rig, torrent.Witness, torrent.WitnessEvents{join})
	w.wait(20)
	atMs := w.claim()
	if w.wait(600); w.lacksReports(atMs) {
		t.Error("the only stay is complete, and the claim lacks a report")
	}
}

// Two stays share a peer id, and the clock is an hour ahead. The second's report comes first, and takes the first's join.
func TestAStayWhoseJoinALaterOneTookOwesFromThatJoin(t *testing.T) {
	const aheadMs = 3_600_000
	w := newWitnessed(t)
	join, beganMs := model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}, w.nowMs+aheadMs
	w.must(w.send(join))
	w.wait(10)
	atMs := w.claim()
	w.wait(90)
	w.must(w.send(join))
	w.wait(30)
	w.report(1, beganMs+100_000, beganMs+130_000, true)
	w.report(2, beganMs+80_000, beganMs+99_000, true)
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("the first stay's first report is missing, and the claim made in it is sealed as complete")
	}
}
