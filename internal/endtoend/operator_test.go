package endtoend_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// answers waits until a node gives a token the wanted status. Any other final one fails the test.
func answers(t *testing.T, node local.Node, token string, want int) {
	t.Helper()
	eventually(t, func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.APIURL+"/v1/policy", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		must(t, response.Body.Close())
		switch response.StatusCode {
		case want:
			return nil
		case http.StatusServiceUnavailable:
			return errors.New(response.Status)
		}
		t.Fatalf("%s answers %d, and should answer %d", node.APIURL, response.StatusCode, want)
		return nil
	})
}

func TestAReplacedOperatorsTokenOpensNoNodeAgain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Cluster: quick})
	old, current := c.Token, strings.Repeat("n", 26)
	restartWith := func(i int, token string, wipe bool) {
		c.KillNode(i)
		must(t, os.WriteFile(filepath.Join(filepath.Dir(c.Nodes[i].LogFile), "token"), []byte(token), 0o600))
		if wipe {
			must(t, os.RemoveAll(c.Nodes[i].DataDir))
		}
		must(t, c.StartNode(i))
	}
	for i, node := range c.Nodes {
		answers(t, node, old, http.StatusOK)
		restartWith(i, current, false)
		answers(t, node, current, http.StatusOK)
	}
	restartWith(2, old, true) // a replacement machine, from the kit
	answers(t, c.Nodes[2], old, http.StatusUnauthorized)
	restartWith(2, current, false)
	answers(t, c.Nodes[2], current, http.StatusOK)
}

// withEntryOf returns a backup in which one entry is another backup's.
func withEntryOf(t *testing.T, backup, other, entry string) string {
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for _, path := range []string{backup, other} {
		r, err := zip.OpenReader(path)
		must(t, err)
		for _, file := range r.File {
			if (file.Name == entry) == (path == other) {
				must(t, w.Copy(file))
			}
		}
		must(t, r.Close())
	}
	path := filepath.Join(t.TempDir(), "mixed.zip")
	must(t, errors.Join(w.Close(), os.WriteFile(path, out.Bytes(), 0o600)))
	return path
}

func TestABackupWhoseHistoryEndsEarlyIsRefused(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	oneOfEach := quick
	oneOfEach.TorrentShards, oneOfEach.MemberShards = 1, 1
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: oneOfEach}).Description)
	early, late := filepath.Join(t.TempDir(), "early.zip"), filepath.Join(t.TempDir(), "late.zip")
	run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, early)
	s.register(2, id20(1))
	s.trade(0, "started")
	s.trade(64<<20, "stopped")
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 })
	run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, late)
	for _, group := range []string{"directory", "member-0", "torrent-0"} {
		short := withEntryOf(t, late, early, group+".history.zst")
		for _, command := range [][]string{{"verify", short}, {"restore", "--dir", filepath.Join(t.TempDir(), "restored"), short}} {
			output, err := exec.CommandContext(t.Context(), localtest.Binary(t), command...).CombinedOutput()
			if err == nil || !strings.Contains(string(output), fmt.Sprint(group, " lacks")) {
				t.Errorf("%s without the history of %s gave %v:\n%s", command[0], group, err, output)
			}
			run(t, append(command, "--allow-gaps")...)
		}
	}
}
