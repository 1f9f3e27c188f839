package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAnAssignedWitnessOwesReportsFromItsAssignmentHoweverLateItJoins(t *testing.T) {
	for _, reports := range []bool{false, true} {
		w := newWitnessed(t)
		w.assignWatch(7, 1)
		beganMs := w.nowMs + 1000
		w.wait(5)
		atMs := w.claim()
		w.wait(shortIntervalMs/1000 + 5) // into the next window
		w.must(w.join(1, 7))
		if reports {
			w.report(1, beganMs, w.nowMs, true)
		}
		if w.wait(600); w.lacksReports(atMs) == reports {
			t.Errorf("its report came: %t; the claim lacks one: %[1]t", reports)
		}
	}
}

func TestAShortFirstReportOfAWitnessWithASlowClockIsMissed(t *testing.T) {
	for _, lost := range []bool{true, false} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		w.wait(5)
		w.report(1, w.nowMs-5000, w.nowMs-3000, true)
		w.must(w.join(1, 0))
		beganMs := w.nowMs - 2000
		w.wait(10)
		w.report(2, beganMs+300, beganMs+10_000, true)
		if !lost {
			w.report(1, beganMs, beganMs+300, false)
		}
		atMs := w.claim()
		if w.wait(300); w.lacksReports(atMs) != lost {
			t.Errorf("the first report is lost: %t; the claim lacks one: %t", lost, !lost)
		}
	}
}

func TestAWitnessWhoseClockIsAheadOwesOnlyWhatItHasNotReported(t *testing.T) {
	const aheadMs = 3_600_000
	for name, c := range map[string]struct {
		sent []uint64 // of three reports, the last of which is final
		want bool
	}{
		"all come": {[]uint64{1, 2, 3}, false}, "all come, the first last": {[]uint64{2, 3, 1}, false},
		"the first is lost": {[]uint64{2, 3}, true}, "the second is lost": {[]uint64{1, 3}, true}, "the last is lost": {[]uint64{1, 2}, true},
	} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		beganMs := w.nowMs + aheadMs
		w.wait(30)
		atMs := w.claim()
		for _, seq := range c.sent {
			w.report(seq, beganMs+int64(seq-1)*10_000, beganMs+int64(seq)*10_000, seq == 3)
		}
		if w.wait(600); w.lacksReports(atMs) != c.want {
			t.Errorf("%s: the claim lacks a report: %t", name, !c.want)
		}
	}
}

func TestAJoinForANewAssignmentIsNoRepeatUnderTheSamePeerID(t *testing.T) {
	w := newWitnessed(t)
	join := func(assignment uint64) {
		w.must(w.send(model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000), Assignment: assignment}}))
	}
	join(0)
	w.wait(1)
	w.report(1, w.nowMs-1000, w.nowMs, true)
	join(9)
	w.wait(5)
	atMs := w.claim()
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("the second stay is not waited for")
	}
}

func TestALostReportTouchesTheClaimThatBeganDuringItThoughTheClockIsALittleSlow(t *testing.T) {
	const behindMs = 3000
	for _, lost := range []uint64{0, 1, 2} {
		w := newWitnessed(t)
		w.wait(shortIntervalMs/1000 - 2*int(max(1, lost))) // so that the claim begins in a window after the gap's stamps
		w.must(w.join(1, 0))
		for seq := uint64(1); seq <= 3; seq++ {
			w.wait(1)
			if seq == max(1, lost) {
				w.claim()
			}
			if w.wait(1); seq != lost {
				w.report(seq, w.nowMs-2000-behindMs, w.nowMs-behindMs, seq == 3)
			}
		}
		w.wait(shortIntervalMs / 1000)
		atMs := w.claim()
		if w.wait(600); w.lacksReports(atMs) != (lost != 0) {
			t.Errorf("report %d is lost; the claim lacks one: %t", lost, lost == 0)
		}
	}
}
