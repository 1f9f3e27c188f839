package torrent_test

import (
	"slices"
	"testing"
)

// Logged time stands still while the leader's clock is behind it. A claim and a report then have one time, in either order.
func TestAGapTouchesTheClaimThatBeganInItWhileLoggedTimeStood(t *testing.T) {
	const reportMs, last = 10_000, 4
	for name, c := range map[string]struct {
		// lost is the report during which logged time stops and the claim begins.
		lost uint64
		sent []uint64
	}{
		"the first is lost":                 {1, []uint64{2, 3, 4}},
		"the first is lost, the next late":  {1, []uint64{3, 4, 2}},
		"the second is lost":                {2, []uint64{3, 4}},
		"the second is lost, the next late": {2, []uint64{4, 3}},
	} {
		for _, offsetMs := range []int64{0, -3_600_000, 3_600_000} {
			for _, comes := range []bool{false, true} {
				w := newWitnessed(t)
				w.must(w.join(1, 0))
				beganMs := w.nowMs + offsetMs
				report := func(seq uint64) {
					w.report(seq, beganMs+int64(seq-1)*reportMs, beganMs+int64(seq)*reportMs, seq == last)
				}
				if c.lost == 2 {
					w.pass(reportMs)
					report(1)
				}
				w.pass(reportMs / 2)
				w.claim()
				sent := slices.Clone(c.sent)
				if comes {
					sent = append(sent, c.lost)
				}
				for _, seq := range sent {
					report(seq)
					w.restart()
				}
				w.wait(70)
				atMs := w.claim()
				if w.wait(600); w.lacksReports(atMs) == comes {
					t.Errorf("%s, by a clock that is %d ms ahead: it comes in the end: %t; the claim lacks a report: %[3]t", name, offsetMs, comes)
				}
			}
		}
	}
}

// A leader whose clock is a little behind goes on stamping, so a witness with a right clock seems to be ahead.
func TestAGapKeepsItsStampsWhileLoggedTimeIsALittleBehind(t *testing.T) {
	const behindMs = 1500
	for afterMs, want := range map[int64]bool{-1: true, 0: false} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		beganMs := w.nowMs
		w.pass(10_000 - behindMs)
		w.report(1, beganMs, beganMs+10_000, false)
		w.pass(11_000)
		w.report(3, beganMs+20_000, beganMs+21_000, true)
		w.pass(beganMs + 20_000 + afterMs - w.nowMs)
		w.claim()
		w.wait(70)
		atMs := w.claim()
		if w.wait(600); w.lacksReports(atMs) != want {
			t.Errorf("a claim begins %d ms after the missing report's period, and lacks a report: %t", afterMs, !want)
		}
	}
}
