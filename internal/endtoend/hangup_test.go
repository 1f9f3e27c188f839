package endtoend_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// The unfinished file holds passkeys, and may be as large as a backup.
func TestAHangupEndsABackupAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	// A child would otherwise inherit an ignored hangup from whatever runs the tests.
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGHUP)
	defer signal.Stop(caught)
	for script, goesOn := range map[string]bool{`exec "$@"`: false, `trap "" HUP; exec "$@"`: true} {
		asked, answer := make(chan struct{}, 1), make(chan struct{})
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked <- struct{}{}
			select {
			case <-answer:
				_, _ = w.Write([]byte("not a zip file"))
			case <-r.Context().Done():
			}
		}))
		t.Cleanup(node.Close)
		dir, output := t.TempDir(), new(bytes.Buffer)
		command := exec.CommandContext(t.Context(), "sh", "-c", script, "sh",
			localtest.Binary(t), "backup", "--api", node.URL, "--token", "a-token", filepath.Join(dir, "backup.zip"))
		command.Stderr = output
		must(t, command.Start())
		ended := make(chan error, 1)
		go func() { ended <- command.Wait() }()
		select {
		case <-asked:
		case err := <-ended:
			t.Fatalf("the command ended before it asked for a backup: %v\n%s", err, output)
		}
		must(t, command.Process.Signal(syscall.SIGHUP))
		if goesOn {
			close(answer)
		}
		err := <-ended
		if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 || strings.Contains(output.String(), "is not a backup") != goesOn {
			t.Errorf("after %q and a hangup, the command left %v and ended with %v\n%s", script, left, err, output)
		}
	}
}

// Tools that renew certificates or rotate logs send services a hangup.
func TestANodeGoesOnAfterAHangup(t *testing.T) {
	t.Parallel()
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGHUP)
	defer signal.Stop(caught)
	s, _ := up(t, t.TempDir(), "--nodes", "1")
	node := s.Nodes[0]
	must(t, syscall.Kill(node.PID, syscall.SIGHUP))
	eventually(t, func() error {
		if text, err := os.ReadFile(node.LogFile); !bytes.Contains(text, []byte("SIGHUP")) {
			return errors.Join(errors.New("the log does not name the signal"), err)
		}
		return nil
	})
	s.register(1)
}
