//go:build !linux

package port

import (
	"time"

	"golang.org/x/sys/unix"
)

// systemClock is a monotonic clock that, unlike Go's, two processes can compare.
func systemClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every system has it
	return time.Duration(now.Nano())
}
