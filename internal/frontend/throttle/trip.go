package throttle

import "time"

const (
	// usualMax is the longest round trip that may be usual. Beyond it TCP repeats most of what it sends.
	usualMax = 2 * time.Second
	// Each bound is an average that follows a trip outwards sooner than inwards.
	usualFallsOver, usualRisesOver = 2 * time.Second, 20 * time.Second
	highRisesOver, highFallsOver   = 8 * time.Second, 40 * time.Second
)

// trip is one kind of round trip. It has lately varied between usual and high.
type trip struct {
	now, usual, high time.Duration
	// jitter is how much a check has found it to vary above usual.
	jitter time.Duration
}

// excess is what a queue may have added.
func (t *trip) excess() time.Duration { return t.now - t.usual - t.jitter }

// rise is what jitter does not explain.
func (t *trip) rise() time.Duration { return t.now - t.high }

// learn leaves usual alone while the trip is beyond high, as it is all the while that a queue grows.
func (t *trip) learn(elapsed time.Duration) {
	now := min(t.now, usualMax)
	follow := func(bound *time.Duration, over time.Duration) {
		*bound += time.Duration(weight(elapsed, over) * float64(now-*bound))
	}
	switch {
	case now > t.high:
		follow(&t.high, highRisesOver)
	case now > t.usual:
		follow(&t.high, highFallsOver)
		follow(&t.usual, usualRisesOver)
	default:
		follow(&t.high, highFallsOver)
		follow(&t.usual, usualFallsOver)
	}
}

// putUpWith allows for more than a check has seen, which is only a part of the jitter.
func (t *trip) putUpWith(seen span) {
	t.usual = max(t.usual, min(seen.shortest, usualMax))
	t.jitter = max(t.jitter, min(2*(seen.longest-t.usual), usualMax-t.usual))
	t.high = max(t.high, t.usual+t.jitter/2)
}

// noteFall takes back what was put up with, if it has gone. A queue can stand still for as long as a check takes.
func (t *trip) noteFall() (fallen bool) {
	if fallen = t.usual-t.now >= fallenBy; fallen {
		t.usual, t.jitter = t.now, 0
	}
	return fallen
}
