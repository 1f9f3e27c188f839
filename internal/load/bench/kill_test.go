package bench

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestAWarmUpKillsNobody(t *testing.T) {
	t.Parallel()
	node := exec.CommandContext(t.Context(), "sleep", "600")
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Wait() }) // it reports the signal
	tracker := new(toyTracker)
	target := tracker.start(t)
	mux := http.NewServeMux()
	mux.Handle("/", tracker)
	mux.HandleFunc("/v1/cluster", func(w http.ResponseWriter, _ *http.Request) {
		layout := fsm.Layout{TorrentShards: 1, MemberShards: 1}
		_ = json.NewEncoder(w).Encode(struct {
			overview.Status
			fsm.Layout
		}{overview.Status{
			Nodes:  []overview.NodeStatus{{Node: roster.Node{ID: 1, Addr: "node"}}},
			Groups: []overview.GroupStatus{{Name: layout.TorrentGroups()[0].String(), Leader: 1}},
		}, layout})
	})
	api := httptest.NewServer(mux)
	defer api.Close()
	target.APIURLs, target.NodePIDs = []string{api.URL}, map[string]int{"node": node.Process.Pid}

	options := small()
	options.WarmUp, options.KillAfter, options.StormPeers = time.Millisecond, options.Duration/2, 10
	var progress strings.Builder
	if _, err := Measure(t.Context(), options, target, &progress); err != nil {
		t.Fatal(err)
	}
	warmUp, measured, _ := strings.Cut(progress.String(), "warmed up")
	if strings.Contains(warmUp, "killing") || strings.Count(measured, "killing") != 1 {
		t.Errorf("got\n%s", &progress)
	}
}
