package endtoend_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// The leecher is a new peer, for which the cluster has no memory. It knows its seeder from an earlier visit.
func TestASeederWhoseLeecherIsRefusedStaysGood(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	dir := t.TempDir()
	cluster := localtest.Start(t, local.Options{Dir: dir, Cluster: quick})
	s := newSite(t, &cluster.Description)
	s.register(2000, id20(1), id20(2))
	seeder, leecher := peer{member: 1, hash: id20(1), seq: 1}, peer{member: 2, hash: id20(2), left: torrentBytes, event: "started"}
	s.announce(seeder)

	file := filepath.Join(dir, "node-3", "node.toml")
	settings, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file, append([]byte("memory_budget = '16MiB'\n"), settings...), 0o600))
	cluster.KillNode(2)
	must(t, cluster.StartNode(2))
	isRefused := func() error {
		if status, body := get(t.Context(), s.Nodes[0].AnnounceURL+leecher.target()); status != http.StatusServiceUnavailable || !strings.Contains(body, "no memory") {
			return fmt.Errorf("a new peer got %d %q", status, body)
		}
		return nil
	}
	eventually(t, func() error {
		leecher.member++
		return isRefused()
	})

	leecher.hash = seeder.hash
	for range 60 {
		eventually(t, isRefused)
		time.Sleep(time.Duration(quick.Window) / 5)
		seeder.uploaded, seeder.seq = seeder.uploaded+1<<20, seeder.seq+1
		s.announce(seeder)
	}
	s.awaitMember(1, func(m api.Member) bool {
		if m.Standing != judge.Good {
			t.Fatalf("the seeder is %v", m.Standing)
		}
		return m.Claimed == seeder.uploaded && m.Pending == 0
	})
	verdicts, err := s.api.Do(t.Context(), http.MethodGet, "/v1/members/1/verdicts", "", nil)
	if text := string(verdicts); err != nil || !strings.Contains(text, "overloaded") || strings.Contains(text, "being checked") {
		t.Errorf("its verdicts are %s, with error %v", text, err)
	}
	s.replay()
}
