//go:build !linux

package yield

import "time"

// Timer is time.Sleep where there is no timerfd.
type Timer struct{}

// NewTimer returns a timer for one goroutine.
func NewTimer() (*Timer, error) { return new(Timer), nil }

// Sleep waits for at least d.
func (*Timer) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing.
func (*Timer) Close() {}
