package sleep

import (
	"context"
	"time"
)

// Go has no priorities, and lets a goroutine keep its processor for 10 ms. An
// announce passes through about ten goroutines, and could wait that long at each.
const (
	stintTime = 500 * time.Microsecond
	restTime  = time.Millisecond
)

// Stints cuts long background work into short stints, with rests between that
// leave the processor to others two thirds of the time.
type Stints struct {
	began time.Time
}

// Begin starts a stint.
func (s *Stints) Begin() { s.began = time.Now() }

// Over reports whether it is time for a Rest.
func (s *Stints) Over() bool { return time.Since(s.began) >= stintTime }

// Rest waits until the next stint begins, or not at all once ctx has ended.
func (s *Stints) Rest(ctx context.Context) {
	For(ctx, restTime)
	s.Begin()
}
