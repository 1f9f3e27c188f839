package endtoend_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestOneNodesMemoryBudgetHasAllRefuseNewPeersAndCountKnownOnes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cluster := localtest.Start(t, local.Options{Dir: dir, Cluster: quick})
	s := newSite(t, &cluster.Description)
	s.register(2000, id20(1))
	s.announce(peer{member: 1, hash: id20(1), event: "started", seq: 1})

	file := filepath.Join(dir, "node-3", "node.toml")
	settings, err := os.ReadFile(file)
	must(t, err)
	restartWith := func(budget string) {
		must(t, os.WriteFile(file, fmt.Appendf(nil, "memory_budget = %q\n%s", budget, settings), 0o600))
		cluster.KillNode(2)
		must(t, cluster.StartNode(2))
	}
	restartWith("16MiB")
	newcomer := peer{member: 1, hash: id20(1), event: "started", seq: 1}
	eventually(t, func() error {
		newcomer.member++
		if status, body := get(t.Context(), s.Nodes[0].AnnounceURL+newcomer.target()); status != http.StatusServiceUnavailable || !strings.Contains(body, "no memory") {
			return fmt.Errorf("a new peer got %d %q", status, body)
		}
		return nil
	})
	s.announce(peer{member: 1, hash: id20(1), uploaded: 700, seq: 2})
	s.awaitMember(1, func(m api.Member) bool { return m.Claimed == 700 })
	eventually(t, func() error {
		status, err := s.api.Do(t.Context(), http.MethodGet, "/v1/cluster", "", nil)
		if !strings.Contains(string(status), "of its memory budget") {
			return cmp.Or(err, errors.New("the status names no repair"))
		}
		return nil
	})
	s.register(2001, id20(1)) // which adds little

	restartWith("4GiB")
	s.announce(newcomer)
	newcomer.event, newcomer.uploaded, newcomer.seq = "", 300, 2
	s.announce(newcomer)
	s.awaitMember(newcomer.member, func(m api.Member) bool { return m.Claimed == 300 })
}
