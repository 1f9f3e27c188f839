package yield

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadClock measures the processor time of the thread on which it was started.
type threadClock struct {
	id    int32
	began time.Duration
}

func startThreadClock() threadClock {
	const perThread, scheduled = 4, 2 // as in pthread_getcpuclockid
	c := threadClock{id: ^int32(unix.Gettid())<<3 | perThread | scheduled}
	c.began = c.elapsed()
	return c
}

// elapsed is very long if the thread has ended.
func (c threadClock) elapsed() time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(c.id), uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		return math.MaxInt64
	}
	return max(0, time.Duration(now.Nano())-c.began)
}
