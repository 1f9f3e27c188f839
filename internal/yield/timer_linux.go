package yield

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer sleeps in Go's network poller. A processor consults that only when it has nothing
// else to run, so even the shortest sleep lets every runnable goroutine and every ready
// connection go first. After runtime.Gosched the connections would go unheard. And a
// processor that marks for the collector in its idle time stops for the poller, whereas it
// makes time.Sleep up to 10 ms late.
type Timer struct {
	file  *os.File
	raw   syscall.RawConn
	spec  unix.ItimerSpec
	armed bool
	step  func(fd uintptr) (done bool) // arm, bound once
}

// NewTimer returns a timer for one goroutine.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("timerfd: %w", err)
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer")}
	t.step = t.arm
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// Sleep yields for at least d.
func (t *Timer) Sleep(d time.Duration) {
	t.spec.Value, t.armed = unix.NsecToTimespec(max(d, 1).Nanoseconds()), false
	_ = t.raw.Read(t.step) // fails only after Close
}

// arm sets the timer, which also clears its last expiry, and is called again once it has fired.
func (t *Timer) arm(fd uintptr) (done bool) {
	if t.armed {
		return true
	}
	t.armed = true
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&t.spec)), 0, 0, 0)
	return errno != 0
}

// Close releases the descriptor.
func (t *Timer) Close() { _ = t.file.Close() }
