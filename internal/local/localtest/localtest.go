// Package localtest gives tests the real binary and real clusters.
package localtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/testcache"
)

// startWait only keeps a broken cluster from hanging the tests.
const startWait = 2 * time.Minute

// The go command keeps a tool's executable in its build cache, so every test
// process shares one build and has nothing to clean up.
var build = sync.OnceValues(func() ([]byte, error) {
	command := exec.Command("go", "tool", "-n", "lanternhold")
	command.Stderr = os.Stderr
	if _, err := command.Output(); err != nil {
		return nil, err
	}
	if err := testcache.WatchBinary(); err != nil {
		return nil, err
	}
	// The first answer may name a temporary file; the second names the cached one.
	return exec.Command("go", "tool", "-n", "lanternhold").Output()
})

// Binary returns the path of the lanternhold binary, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatalf("building lanternhold: %v", err)
	}
	return strings.TrimSpace(string(path))
}

// Start runs a cluster until the test ends, in a temporary folder unless options
// names one. If the test fails, the end of each node's log is shown.
func Start(t testing.TB, options local.Options) *local.Cluster {
	t.Helper()
	options.Executable = Binary(t)
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	t.Cleanup(func() {
		if t.Failed() {
			showLogs(t, options.Dir)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), startWait)
	defer cancel()
	cluster, err := local.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	return cluster
}

func showLogs(t testing.TB, dir string) {
	const tailBytes = 4000
	logs, _ := filepath.Glob(filepath.Join(dir, "node-*", "log")) // the pattern is well formed
	for _, path := range logs {
		text, err := os.ReadFile(path)
		t.Logf("%s (error %v):\n%s", path, err, text[max(0, len(text)-tailBytes):])
	}
}
