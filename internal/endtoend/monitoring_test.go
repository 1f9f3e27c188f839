package endtoend_test

import (
	"errors"
	"net/http"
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
	metrics, err := newSite(t, &cluster.Description).api.Do(t.Context(), http.MethodGet, "/metrics", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	names := regexp.MustCompile(`lanternhold_\w+`).FindAllString(string(alerts), -1)
	if len(names) == 0 {
		t.Fatalf("no alerts: %v", err)
	}
	for _, name := range names {
		if text := string(metrics); !strings.Contains(text, "\n"+name+" ") && !strings.Contains(text, "\n"+name+"{") {
			t.Errorf("there is no metric %s", name)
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
