package bridge

import (
	"math"
	"sync"
	"time"
)

// RateWindows are the time constants, in seconds, over which Rates averages.
var RateWindows = [...]int{1, 10, 60, 900, 7200}

// Rates keeps exponential averages of how often something happens.
type Rates struct {
	// Since is when the counting began.
	Since time.Time

	mu     sync.Mutex
	last   time.Time
	perSec [len(RateWindows)]float64
}

func (r *Rates) add(count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.perSec, r.last = r.faded(), time.Now()
	for i, seconds := range RateWindows {
		r.perSec[i] += float64(count) / float64(seconds)
	}
}

func (r *Rates) faded() (perSec [len(RateWindows)]float64) {
	for i, seconds := range RateWindows {
		perSec[i] = r.perSec[i] * math.Exp(-time.Since(r.last).Seconds()/float64(seconds))
	}
	return perSec
}

// PerSec returns the average over each of RateWindows, and when the last was counted.
func (r *Rates) PerSec() ([len(RateWindows)]float64, time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last.IsZero() {
		return r.perSec, r.Since
	}
	return r.faded(), r.last
}
