package main

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/reexec"
)

const (
	// timerSlack is how late the kernel may end a sleep in a node and its TLS process. Go's monitor thread naps
	// for 20 µs at a time after each wake-up, which at Linux's usual slack of 50 µs can take a sixth of a node's
	// processor time. More slack saves a little more, but a processor then waits longer behind each write
	// to the disk. See journal/monitor-thread.md.
	timerSlack = 250 * time.Microsecond
	// threadSlice is how long the kernel lets one of their threads run while another waits for its core. An announce passes
	// through a dozen threads, and on a machine that is nearly full each may wait for Linux's usual 2 or 3 ms. See journal/thread-slices.md.
	threadSlice = 400 * time.Microsecond
	// nameVariable marks the second start, and carries the process's name over to it.
	nameVariable = "LANTERNHOLD_PROCESS_NAME"
	nameFile     = "/proc/self/comm"
)

// Only init is sure to run on the first thread, whose settings an exec must keep, and before any signal is caught.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		restartWithTimings()
	}
}

// restartWithTimings runs this program again in the same process. A thread inherits its slack and its slice, and needs
// privileges to change another's slack, so nothing else reaches the monitor thread. After a failure the node
// runs as it is.
func restartWithTimings() {
	if name, restarted := os.LookupEnv(nameVariable); restarted {
		_ = os.Unsetenv(nameVariable)
		threads, _ := filepath.Glob("/proc/self/task/*/comm")
		for _, thread := range threads {
			_ = os.WriteFile(thread, []byte(name), 0) // or ps would call it "exe"
		}
		return
	}
	name, err := os.ReadFile(nameFile)
	if err != nil {
		return
	}
	if raised, shortened := raiseSlack(), shortenSlice(); !raised && !shortened {
		return
	}
	path, argv := reexec.Command(os.Args[1:]...)
	_ = syscall.Exec(path, argv, append(os.Environ(), nameVariable+"="+string(bytes.TrimSpace(name))))
}

func raiseSlack() (changed bool) {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) < timerSlack && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil
}

// shortenSlice keeps the niceness, and leaves any policy that an operator has chosen alone. Linux before 6.12 reports no slice.
func shortenSlice() (changed bool) {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL || time.Duration(attributes.Runtime) <= threadSlice {
		return false
	}
	attributes.Runtime = uint64(threadSlice)
	return unix.SchedSetAttr(0, attributes, 0) == nil
}
