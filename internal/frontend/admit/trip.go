package admit

import (
	"slices"
	"time"
)

const (
	// A slope is judged over so many steps. A step takes one reading, or up to strideMax.
	steps, strideMax = 8, 5
	// Noise may hide one step, and on a busy machine two of a slope that takes longest and adds tallSlope.
	tallSlope = 300 * time.Millisecond
	// A round trip's shortest is remembered for between one and two floorLasts.
	floorLasts = time.Minute
)

// trip is one kind of round trip.
type trip struct {
	now time.Duration
	// recent has the latest readings, the newest last.
	recent []time.Duration
	// floors has the shortest in the present span of floorLasts, which began floorAge ago, and in the one before.
	floors   [2]time.Duration
	floorAge time.Duration
}

func (t *trip) add(reading time.Duration) {
	switch {
	case t.now == 0: // Nothing was measured so far.
		t.floors, t.recent = [2]time.Duration{reading, reading}, nil
	case t.floorAge >= floorLasts:
		t.floors, t.floorAge = [2]time.Duration{reading, t.floors[0]}, 0
	}
	t.now, t.floors[0] = reading, min(t.floors[0], reading)
	t.recent = append(t.recent[max(0, len(t.recent)+1-(steps+1)*strideMax):], reading)
}

// excess is the most that a queue may have added.
func (t *trip) excess() time.Duration { return t.now - min(t.floors[0], t.floors[1]) }

// change returns how the trip has changed over the last steps, of stride readings each, and whether it did so evenly.
// A queue changes a little with every step. A route changes in jumps and is level between them, and jitter goes both ways.
func (t *trip) change(stride int) (total time.Duration, even bool) {
	first := len(t.recent) - (steps+1)*stride
	if first < 0 {
		return 0, false
	}
	at := func(step int) time.Duration { return slices.Min(t.recent[first+step*stride:][:stride]) }
	if total = at(steps) - at(0); total == 0 {
		return 0, false
	}
	hidden, fallMax := 1, 0.25/steps
	if stride == strideMax && total >= tallSlope {
		hidden, fallMax = 2, 1.0/steps
	}
	for step := range steps {
		switch part := float64(at(step+1)-at(step)) / float64(total); {
		case part > 0.5 || part < -fallMax:
			return total, false
		case part < 0.25/steps:
			hidden--
		}
	}
	return total, hidden >= 0
}

// usualTrip follows a round trip that varies, as the nearest client's does where few clients are near.
type usualTrip struct {
	mean, deviation time.Duration
	readings        int
}

func (u *usualTrip) add(reading time.Duration) {
	u.readings = min(u.readings+1, int(floorLasts/Every))
	u.mean += (reading - u.mean) / time.Duration(u.readings)
	u.deviation += ((reading - u.mean).Abs() - u.deviation) / time.Duration(u.readings)
}

// limit is the longest that is usual, by TCP's margin (RFC 6298).
func (u *usualTrip) limit() time.Duration { return u.mean + 4*u.deviation }
