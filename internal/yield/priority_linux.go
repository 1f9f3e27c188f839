package yield

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// niceness gives a thread a third of an ordinary one's weight.
const niceness = 5

// lowerPriority lasts for the rest of the calling goroutine. Raising a priority takes
// privileges, so the goroutine stays locked to its thread, which then ends with it.
func lowerPriority() {
	runtime.LockOSThread()
	thread := unix.Gettid()
	if thread == unix.Getpid() {
		runtime.UnlockOSThread() // the first thread cannot end, and tools show its priority as the process's
		return
	}
	// The kernel reports 20 less the niceness. Without this the work only competes harder.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, 20-priority+niceness)
	}
}
