package bench

import (
	"testing"
	"time"
)

func TestOnlyTwoSecondsAtAKillAreLeftOut(t *testing.T) {
	start := time.Now().Add(-time.Minute)
	killAt := start.Add(5 * time.Second)
	withKill, without := newTally(start, killAt, 10*time.Second), newTally(start, time.Time{}, 10*time.Second)
	for ms := range time.Duration(10_000) {
		withKill.record(true, start.Add(ms*time.Millisecond), lost)
		without.record(true, start.Add(ms*time.Millisecond), lost)
	}
	if storm := withKill.storm.summary(); storm.Count != 10_000 || storm.ApartFromKill.Count != 8000 || storm.met() {
		t.Errorf("%d announces, and apart from the kill %+v", storm.Count, storm.ApartFromKill)
	}
	if apart := without.storm.summary().ApartFromKill; apart != nil {
		t.Errorf("without a kill: %+v", apart)
	}
}
