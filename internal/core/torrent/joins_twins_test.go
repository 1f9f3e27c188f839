package torrent_test

import (
	"cmp"
	"slices"
	"testing"
)

// unnamedStay is one stay of a witness that uses one peer id. Its times are in seconds.
type unnamedStay struct {
	// joinsAt has its join and each repeat of that. It reports the time between each two of reportsAt, and none if it has crashed.
	joinsAt, reportsAt []int64
}

// stayEvent is a join if it has no seq.
type stayEvent struct {
	atSec, fromSec int64
	seq            uint64
	final          bool
}

func eventsOfStays(stays ...unnamedStay) (events []stayEvent) {
	for _, stay := range stays {
		for _, atSec := range stay.joinsAt {
			events = append(events, stayEvent{atSec: atSec})
		}
		for i := 1; i < len(stay.reportsAt); i++ {
			events = append(events, stayEvent{stay.reportsAt[i], stay.reportsAt[i-1], uint64(i), i == len(stay.reportsAt)-1})
		}
	}
	slices.SortStableFunc(events, func(a, b stayEvent) int { return cmp.Compare(a.atSec, b.atSec) })
	return events
}

// Either the first join's answer was lost, and the stay began with its retry. Or a first stay crashed with its reports.
func TestARetriedJoinWithoutANameSendsWhatASilentStayDoes(t *testing.T) {
	retried := eventsOfStays(unnamedStay{[]int64{0, 40}, []int64{40, 70}})
	crashed := eventsOfStays(unnamedStay{joinsAt: []int64{0}}, unnamedStay{[]int64{40}, []int64{40, 70}})
	if !slices.Equal(retried, crashed) {
		t.Fatalf("%v is not %v", retried, crashed)
	}
	w := newWitnessed(t)
	beganMs, claimedAtMs := w.nowMs, int64(0)
	for _, event := range crashed {
		if w.wait(int(event.atSec - (w.nowMs-beganMs)/1000)); event.seq == 0 {
			w.joinUnderOneID()
			continue
		}
		claimedAtMs = w.claim()
		w.report(event.seq, beganMs+1000*event.fromSec, w.nowMs, event.final)
	}
	if w.wait(600); !w.lacksReports(claimedAtMs) {
		t.Error("the first stay never reported, and a claim that spans it is sealed as complete")
	}
}
