package yield

import (
	"runtime"
	"time"

	"github.com/lanternhold/lanternhold/internal/knob"
)

// lookEvery is how often work that is in line checks whether it can still wait.
const lookEvery = 10 * time.Millisecond

// Line gives spare processors to the many short jobs that nobody waits for.
//
// Yield does nothing for those: each is over within its slice, however many there are.
// In a Line they stand back through a collection or a burst, and make up for it afterwards.
type Line struct {
	// turns has one for every two processors. Only their holders watch the scheduler,
	// or all who wait would take each other for a crowd.
	turns chan *scheduler
}

// NewLine returns an empty Line.
func NewLine() *Line {
	l := &Line{turns: make(chan *scheduler, max(1, runtime.GOMAXPROCS(0)/2))}
	for range cap(l.turns) {
		l.turns <- new(scheduler)
	}
	return l
}

// Run calls work once a processor is spare, or soon after canWait turns false.
func (l *Line) Run(canWait func() bool, work func()) {
	if knob.Get("nice", 0) > 0 {
		runLow(canWait, work)
		return
	}
	for canWait() {
		select {
		case turn := <-l.turns:
			if !turn.contended() {
				work()
				l.turns <- turn
				return
			}
			time.Sleep(rest)
			l.turns <- turn
		case <-time.After(lookEvery):
		}
	}
	work()
}

// Wait returns when Run would call its work.
func (l *Line) Wait(canWait func() bool) { l.Run(canWait, func() {}) }
