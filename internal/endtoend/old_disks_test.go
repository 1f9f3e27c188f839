package endtoend_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// startDamagedNode runs a node that will not become whole, until its status has some words. It returns the flags that reach it.
func startDamagedNode(t *testing.T, dir, words string) (onNode []string, stop func() error) {
	t.Helper()
	onNode = []string{"--config", filepath.Join(dir, "node-1", "node.toml")}
	stop = background(t, localtest.Binary(t), append([]string{"node"}, onNode...)...)
	eventually(t, func() error {
		status, err := exec.CommandContext(t.Context(), localtest.Binary(t), append([]string{"cluster", "status"}, onNode...)...).CombinedOutput()
		if err == nil && !strings.Contains(string(status), words) {
			return fmt.Errorf("the status is\n%s", status)
		}
		return err
	})
	return onNode, stop
}

// backUpAndCopy founds one node in dir, and stops and copies it once a follower has its data.
func backUpAndCopy(t *testing.T, dir, old string) (*site, *followed) {
	running := localtest.Start(t, local.Options{Dir: dir, Nodes: 1})
	s := newSite(t, &running.Description)
	f := s.follow(t.TempDir())
	s.awaitBackedUp()
	running.Stop()
	must(t, os.CopyFS(old, os.DirFS(dir)))
	return s, f
}

// A copy at another path has no restart marker, like a machine that has rebooted.
func TestAnOldDiskAsksForARestoreOfItsContinuousBackup(t *testing.T) {
	t.Parallel()
	dir, old, current := t.TempDir(), t.TempDir(), t.TempDir()
	s, f := backUpAndCopy(t, dir, old)

	running := localtest.Start(t, local.Options{Dir: dir})
	run(t, "access", "add-token", "after-the-copy", "--scopes", "read", "--config", filepath.Join(dir, "node-1", "node.toml"))
	s.awaitBackedUp()
	running.Stop()
	must(t, os.CopyFS(current, os.DirFS(dir)))

	onNode, stop := startDamagedNode(t, old, "restore that backup")
	failsWith(t, "restore the backup", append([]string{"cluster", "vouch", "--original-deleted"}, onNode...)...)
	must(t, stop())

	for _, sound := range []func() *site{
		func() *site { return newSite(t, &localtest.Start(t, local.Options{Dir: current}).Description) },
		func() *site { return f.restore(t) },
	} {
		s := sound()
		if log := run(t, "access", "log", "--api", s.Nodes[0].APIURL, "--token", s.Token); !strings.Contains(log, "after-the-copy") {
			t.Errorf("the audit log is\n%s", log)
		}
	}
}

// The operator has let an old disk go on without its follower, which returns only with a power cut.
func TestADiskThatHasOutlivedItsBackupIsNotHeldByIt(t *testing.T) {
	t.Parallel()
	dir, old, rebooted := t.TempDir(), t.TempDir(), t.TempDir()
	s, f := backUpAndCopy(t, dir, old)
	addToken := func(name string) {
		run(t, "access", "add-token", name, "--scopes", "read", "--api", s.Nodes[0].APIURL, "--token", s.Token)
	}

	running := localtest.Start(t, local.Options{Dir: dir})
	for i := range 30 {
		addToken(fmt.Sprint("lost-", i))
	}
	s.awaitBackedUp()
	must(t, f.stop())
	running.Stop()

	running = localtest.Start(t, local.Options{Dir: old})
	addToken("since")
	running.Stop()
	must(t, os.CopyFS(rebooted, os.DirFS(old)))
	background(t, localtest.Binary(t), f.command(s)...)
	localtest.Start(t, local.Options{Dir: rebooted})
	addToken("after-the-power-cut")
}
