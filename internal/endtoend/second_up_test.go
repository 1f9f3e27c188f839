package endtoend_test

import (
	"context"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestAStartThatFailsLeavesARunningClusterItsDescription(t *testing.T) {
	t.Parallel()
	options := local.Options{Dir: t.TempDir(), Cluster: quick, Nodes: 1, Executable: localtest.Binary(t)}
	pid := localtest.Start(t, options).Nodes[0].PID
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	// The node's threads go on answering until one of them has taken the signal.
	_, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, failure := local.Start(ctx, options)
	must(t, syscall.Kill(pid, syscall.SIGCONT))
	if kept, err := local.ReadDescription(filepath.Join(options.Dir, local.FileName)); failure == nil || err != nil || kept.Nodes[0].PID != pid {
		t.Errorf("the second start gave %v, and left %+v, %v", failure, kept, err)
	}
}
