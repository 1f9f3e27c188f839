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
	// nameVariable marks the second start, and carries the process's name over to it.
	nameVariable = "LANTERNHOLD_PROCESS_NAME"
	nameFile     = "/proc/self/comm"
)

// Only init is sure to run on the first thread, whose settings an exec must keep, and before any signal is caught.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		restartWithTimerSlack()
	}
}

// restartWithTimerSlack runs this program again in the same process. A thread inherits its slack, and needs
// privileges to change another's, so nothing else reaches the monitor thread. After a failure the node
// runs as it is.
func restartWithTimerSlack() {
	if name, restarted := os.LookupEnv(nameVariable); restarted {
		_ = os.Unsetenv(nameVariable)
		threads, _ := filepath.Glob("/proc/self/task/*/comm")
		for _, thread := range threads {
			_ = os.WriteFile(thread, []byte(name), 0) // or ps would call it "exe"
		}
		return
	}
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || time.Duration(slack) >= timerSlack {
		return
	}
	name, err := os.ReadFile(nameFile)
	if err != nil || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil {
		return
	}
	path, argv := reexec.Command(os.Args[1:]...)
	_ = syscall.Exec(path, argv, append(os.Environ(), nameVariable+"="+string(bytes.TrimSpace(name))))
}
