package spool_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/witness/spool"
)

func TestOpeningOnAFullDiskEndsTheProcess(t *testing.T) {
	const inChild = "SPOOL_TEST_FULL_DISK"
	if os.Getenv(inChild) != "" {
		disk := vfs.NewCrashableMem()
		check(t, open(t, disk).Add(1, []byte("event")))
		_, err := spool.Open(errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})), "state/spool")
		t.Fatalf("Open returned %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	said, _ := child.CombinedOutput()
	if complaints := strings.Count(string(said), syscall.ENOSPC.Error()); child.ProcessState.ExitCode() != 1 || complaints != 1 {
		t.Errorf("it ended with %v after %d complaints: %.300s", child.ProcessState, complaints, said)
	}
}
