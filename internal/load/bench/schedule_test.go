package bench

import (
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// promptDriver acknowledges every announce at the next tick.
type promptDriver struct{ sent []shot }

func (d *promptDriver) send(s shot, _ netip.Addr, _ []byte) { d.sent = append(d.sent, s) }
func (d *promptDriver) close()                              {}

func (d *promptDriver) collect(report func(shot, answer)) {
	time.Sleep(tick)
	for _, s := range d.sent {
		report(s, acknowledged)
	}
	d.sent = nil
}

// That holds only while its peers are free, so the tracker must keep up.
func TestAStormGetsMostOfTheAnnounces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := small()
		options.StormPeers = 300
		w := &worker{population: newPopulation(options), stride: 1, random: rand.New(rand.NewPCG(1, 1)), driver: new(promptDriver), shunnedUntil: make([]time.Time, 1)}
		seen := newTally(time.Now(), time.Time{}, options.Duration)
		w.offer(t.Context(), options.Rates[0], true, seen)
		storm, usual := seen.storm.summary().Count, seen.usual.summary().Count
		if percent := 100 * storm / (storm + usual); percent < stormPercent-3 || percent > stormPercent+3 {
			t.Errorf("the storm got %d announces, and the rest %d", storm, usual)
		}
	})
}

func TestAFlowThatBeginsLateMakesAllItsCallsAndCountsTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		time.Sleep(800 * time.Millisecond)
		var calls atomic.Int64
		took := flow(t.Context(), 4, start, start.Add(time.Second), func() error { calls.Add(1); return nil })
		if calls.Load() != 4 || took.Max < 790 {
			t.Errorf("%d calls took %+v", calls.Load(), took)
		}
	})
}
