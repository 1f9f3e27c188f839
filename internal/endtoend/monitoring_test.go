package endtoend_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// An alert on a metric that has been renamed would stay silent for good.
func TestTheExampleAlertsNameRealMetrics(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Nodes: 1})
	s := newSite(t, &cluster.Description)
	if alerts, err := os.ReadFile("../../deploy/alerts.yml"); !strings.Contains(string(alerts), "lanternhold_front_end_unanswered_total") {
		t.Errorf("no alert watches a front-end node's refusals (%v)", err)
	}
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	f := s.startFrontEnd(s.addFrontEnd("monitored"), donor)
	eventually(t, func() error {
		_, ofFrontEnd := get(t.Context(), f.monitor+"/metrics")
		metrics, err := s.api.Do(t.Context(), http.MethodGet, "/metrics", "", nil)
		return cmp.Or(err, checkMonitored(string(metrics)+ofFrontEnd, false))
	})
}

// checkMonitored looks for every metric of a node, or of a bridge, that the alerts and the dashboard name.
func checkMonitored(metrics string, ofBridge bool) (missing error) {
	for _, file := range []string{"alerts.yml", "grafana.json"} {
		text, err := os.ReadFile("../../deploy/" + file)
		names := regexp.MustCompile(`lanternhold_\w+`).FindAllString(string(text), -1)
		if len(names) == 0 {
			return fmt.Errorf("%s names no metric: %w", file, err)
		}
		for _, name := range names {
			found := strings.Contains(metrics, "\n"+name+" ") || strings.Contains(metrics, "\n"+name+"{")
			if !found && strings.HasPrefix(name, "lanternhold_bridge_") == ofBridge {
				missing = errors.Join(missing, fmt.Errorf("there is no metric %s", name))
			}
		}
	}
	return missing
}

func TestTheRunbookHasALineForEachAlert(t *testing.T) {
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	must(t, err)
	for _, alert := range regexp.MustCompile(`- alert: Lanternhold(\w+)`).FindAllStringSubmatch(string(alerts), -1) {
		if !strings.Contains(string(runbook), "\n| "+alert[1]+" | ") {
			t.Errorf("docs/runbook.md has no line for %s", alert[1])
		}
	}
}

func TestOnlyAStoredBackupMovesTheMetric(t *testing.T) {
	t.Parallel()
	s := newSite(t, &localtest.Start(t, local.Options{Nodes: 1}).Description)
	counted := func() bool {
		metrics, err := s.api.Do(t.Context(), http.MethodGet, "/metrics", "", nil)
		must(t, err)
		return !strings.Contains(string(metrics), "\nlanternhold_backup_finished_timestamp_seconds 0\n")
	}
	file, unsound := filepath.Join(t.TempDir(), "backup.zip"), errors.New("unsound")
	if err := backup.Download(t.Context(), s.api, file, func(string) error { return unsound }); !errors.Is(err, unsound) || counted() {
		t.Errorf("after the error %v, the metric has moved: %v", err, counted())
	}
	if run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, file); !counted() {
		t.Error("a stored backup has not moved the metric")
	}
}
