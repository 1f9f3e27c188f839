package bench

import (
	"testing"
	"time"
)

func TestOnlyTwoSecondsAtAKillAreLeftOut(t *testing.T) {
	start := time.Now().Add(-time.Minute)
	killAt := start.Add(5 * time.Second)
	withKill, without := newTally(start, killAt, 10*time.Second), newTally(start, time.Time{}, 10*time.Second)
	for ms := range 10_000 {
		scheduled := start.Add(time.Duration(ms) * time.Millisecond)
		withKill.record(true, scheduled, lost)
		without.record(true, scheduled, lost)
	}
	if storm := withKill.storm.summary(); storm.Count != 10_000 || storm.ApartFromKill.Count != 8000 || storm.met() {
		t.Errorf("%d announces, and apart from the kill %+v", storm.Count, storm.ApartFromKill)
	}
	if apart := without.storm.summary().ApartFromKill; apart != nil {
		t.Errorf("without a kill: %+v", apart)
	}
}
