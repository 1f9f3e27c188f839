// Package virtual runs tests of whole nodes in virtual time, so that a busy machine can slow them but not fail them.
//
// Time stands still while any goroutine computes or is in a system call, so files stay real and a sync takes no time.
// A real socket would stop time for good, and so would a wait for a mutex whose holder sleeps. Nodes therefore talk over a Network.
// So would a loop that never waits, such as Pebble's retries of a failed flush. Tests that harm an archive therefore keep real time.
package virtual

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// chosenVariable tells a child process which test it is for.
const chosenVariable = "LANTERNHOLD_VIRTUAL_TEST"

// windDown passes after a test's own clean-up. A goroutine that outlasts it fails the test.
const windDown = time.Minute

// Running reports whether this process is one that Run has started.
func Running() bool { return os.Getenv(chosenVariable) != "" }

// Run runs test in parallel with others, under testing/synctest, in a process of its own. Libraries keep channels in
// global pools, and those must not pass from one bubble to another. That process runs the code of t's parents again.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if Running() {
		if os.Getenv(chosenVariable) == t.Name() {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(windDown) })
				t.Cleanup(func() {
					if t.Skipped() {
						t.Error("skip before virtual.Run, or the test would seem to have passed")
					}
				})
				test(t)
			})
		}
		return
	}
	t.Parallel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run", pattern)
	child.Env = append(os.Environ(), chosenVariable+"="+t.Name())
	if inMemory, err := os.MkdirTemp("/dev/shm", "test"); err == nil { // a real sync would only make the test slow
		defer os.RemoveAll(inMemory)
		child.Env = append(child.Env, "TMPDIR="+inMemory)
	}
	output, err := child.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")) {
		_, _ = t.Output().Write(output) // a test's output takes everything
		t.Fatalf("the test's process did not pass: %v", err)
	}
	if testing.Verbose() {
		_, _ = t.Output().Write(output)
	}
}
