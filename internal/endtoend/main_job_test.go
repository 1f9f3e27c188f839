package endtoend_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// background runs a program until stop, which returns how it exited, or until the test ends.
func background(t *testing.T, program string, args ...string) (stop func() error) {
	t.Helper()
	command := exec.Command(program, args...)
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	stop = func() error { return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()) }
	t.Cleanup(func() { _ = stop() }) // it may have been stopped already
	return stop
}

// up runs the command of that name, and waits for its cluster.json.
func up(t *testing.T, dir string, flags ...string) (s *site, stop func() error) {
	t.Helper()
	path := filepath.Join(dir, local.FileName)
	if err := os.RemoveAll(path); err != nil {
		t.Fatal(err)
	}
	stop = background(t, localtest.Binary(t), append([]string{"up", "--dir", dir}, flags...)...)
	var description *local.Description
	eventually(t, func() (err error) {
		description, err = local.ReadDescription(path)
		return err
	})
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", info, err)
	}
	return newSite(t, description), stop
}

func TestAnnouncesBecomeVerdictsAndCreditThatOutliveARestart(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const total = 64 << 20
	dir := t.TempDir()
	s, stop := up(t, dir, "--window", "2s", "--interval", "2s")
	s.register(2, id20(1))
	s.trade(0, "started")
	malformed := strings.Replace(peer{member: 1, hash: id20(1), uploaded: 2 * total}.target(), "downloaded=0", "downloaded=-1", 1)
	if status, body := get(t.Context(), s.Nodes[1].AnnounceURL+malformed); status != http.StatusOK || !strings.Contains(body, "downloaded") {
		t.Errorf("malformed announce: %d %q", status, body)
	}
	s.trade(total, "stopped")
	s.awaitMember(1, func(m api.Member) bool { return m.Claimed == total && m.Credited == total })
	s.awaitMember(2, func(m api.Member) bool { return m.Downloaded == total })

	if err := stop(); err != nil {
		t.Errorf("up did not exit cleanly: %v", err)
	}
	for _, node := range s.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("process %d outlived up", node.PID)
		}
	}
	output, err := exec.Command(localtest.Binary(t), "up", "--dir", dir, "--window", "5s").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "--window 2s") {
		t.Errorf("reopening with another window: %v, %s", err, output)
	}

	s, _ = up(t, dir)
	var page struct{ Verdicts []map[string]json.RawMessage }
	if err := s.api.JSON(t.Context(), http.MethodGet, "/v1/members/1/verdicts?after=0", nil, &page); err != nil || len(page.Verdicts) != 1 {
		t.Fatalf("verdicts: %s, %v", page.Verdicts, err)
	}
	for field, want := range map[string]string{"n": "1", "verdict": `"plausible"`, "claimed": "67108864", "credited": "67108864"} {
		if got := string(page.Verdicts[0][field]); got != want {
			t.Errorf("%s is %s, want %s", field, got, want)
		}
	}
	s.replay()
}
