package port

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// systemClock is a monotonic clock that, unlike Go's, two processes can compare.
// An ordinary system call would wake Go's monitor thread for each batch.
func systemClock() time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
