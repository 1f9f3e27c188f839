package simulate

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/trace"
)

// network is the way from clients and witnesses to the tracker. The zero value is perfect.
type network struct {
	down               bool // the tracker answers nobody
	lossless           bool // nothing is lost, and the tracker is never down
	announces, reports faults
	// impatienceMs, if set, is about how often leechers force an announce.
	impatienceMs int64
}

// faults gives the shares of messages that are lost, late and repeated.
type faults struct {
	lost, late, repeated float64
	lateMsMax            int64
}

// transmit calls arrive for each copy of a message that reaches the tracker, and
// returns false if none will.
func (w *world) transmit(f faults, arrive func()) bool {
	if w.network.down || f.lost > 0 && !w.network.lossless && w.chance(f.lost) {
		return false
	}
	if f.lateMsMax == 0 {
		arrive()
		return true
	}
	var delayed func()
	delayed = func() {
		if w.network.down {
			w.after(minute, delayed)
		} else {
			arrive()
		}
	}
	if w.chance(f.late) {
		w.after(w.between(1, f.lateMsMax), delayed)
	} else {
		arrive()
	}
	if w.chance(f.repeated) {
		w.after(w.between(1, f.lateMsMax), delayed)
	}
	return true
}

// stormyAnnounces is what an overloaded network does to announces.
var stormyAnnounces = faults{lost: 0.05, late: 0.2, repeated: 0.1, lateMsMax: 4 * minute}

// flakyNetwork loses, delays and repeats announces and witness reports all the time.
func flakyNetwork(w *world) {
	w.network.announces = stormyAnnounces
	w.network.reports = faults{lost: 0.05, late: 0.3, repeated: 0.1, lateMsMax: 2 * hour}
}

// LoseNoAnnounces leaves announces late and repeated, but has all of them reach the tracker.
func (s *Scenario) LoseNoAnnounces() {
	s.casts = append(slices.Clip(s.casts), func(w *world) { w.network.lossless = true })
}

// outages takes the tracker down for one to three hours, about once a day.
func outages(w *world) {
	for dayMs := int64(0); dayMs < w.DurationMs; dayMs += day {
		lengthMs := min(w.between(hour, 3*hour), w.DurationMs/4)
		restMs := min(day, w.DurationMs-dayMs)
		w.after(dayMs+w.between(restMs/4, restMs*3/4+1), func() { w.goDown(lengthMs) })
	}
}

func (w *world) goDown(lengthMs int64) {
	if w.network.down || w.network.lossless || w.nowMs+lengthMs > w.endMs {
		return
	}
	w.network.down = true
	line := trace.Line{Type: trace.TypeOutage, AtMs: w.nowMs + lengthMs}
	line.Outage.FromMs, line.Outage.ToMs = w.nowMs, line.AtMs
	w.after(lengthMs, func() {
		w.network.down = false
		w.record(&line)
	})
}
