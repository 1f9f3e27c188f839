package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// claimAfterArrears lets one session of a host leave gaps for 25 windows. The session "w", which is that
// one or another, reports on and then loses two reports. It says whether the claim that they cover lacks them.
func claimAfterArrears(t *testing.T, lossy string) bool {
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	var atMs int64
	for seq := uint64(1); seq <= 45; seq++ {
		w.wait(60)
		if seq <= 25 {
			w.must(w.send(model.WitnessEvent{Host: 1, Witness: lossy, Report: &model.WitnessReport{
				Seq: seq, Period: model.Period{FromMs: w.nowMs - 1000, ToMs: w.nowMs}, Final: seq == 25 && lossy != "w",
			}}))
		}
		if (seq > 25 || lossy != "w") && seq != 35 && seq != 36 {
			w.report(seq, w.nowMs-60_000, w.nowMs, false)
		}
		if claimedMs := w.claim(); seq == 36 {
			atMs = claimedMs
		}
	}
	if w.join(1, 0) == nil {
		t.Fatal("the host is not in arrears")
	}
	return w.lacksReports(atMs)
}

func TestArrearsCloseNoOtherSessionOfTheHost(t *testing.T) {
	if !claimAfterArrears(t, "lossy") {
		t.Error("two reports on the claim never came, and it lacks none")
	}
}

func TestAGapIsWidenedByTheClockErrorBesideIt(t *testing.T) {
	for name, c := range map[string]struct {
		// The times are seconds from the join, which is a second into a window.
		every, claimFrom, claimTo int
		lost                      uint64
		offsetMs                  func(seq uint64) int64
		lastDelay                 int
	}{
		"behind, and set right later":     {20, 65, 75, 4, func(seq uint64) int64 { return -30_000 * int64(1-min(1, seq/6)) }, 0},
		"ahead, with a slow final report": {29, 30, 59, 3, func(uint64) int64 { return 1800 }, 2},
	} {
		for _, lose := range []bool{true, false} {
			const last = 8
			w := newWitnessed(t)
			w.must(w.join(1, 0))
			joinedMs, atMs, seq := w.nowMs, int64(0), uint64(1)
			stamp := func(seq uint64) int64 { return joinedMs + int64(seq)*int64(c.every)*1000 + c.offsetMs(seq) }
			for second := 1; seq <= last; second++ {
				w.wait(1)
				switch second {
				case c.claimFrom:
					w.mustAnnounce(w.seeder)
				case c.claimTo:
					atMs = w.claim()
				}
				if second == int(seq)*c.every+int(seq/last)*c.lastDelay {
					if !lose || seq != c.lost {
						w.report(seq, stamp(seq-1), stamp(seq), seq == last)
					}
					seq++
				}
			}
			w.wait(300)
			if got := w.lacksReports(atMs); got != lose {
				t.Errorf("%s: a report is lost: %t; the claim lacks one: %t", name, lose, got)
			}
		}
	}
}
