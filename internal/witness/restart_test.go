package witness_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness"
)

func TestARestartTakesTheLeaseWhicheverEarlierProcessHasIt(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 63, Size: mebibyte}
	config := c.config()
	takeOver := func() {
		c.with(func() { c.offer = model.Offer{} })
		stop := start(t, config)
		c.awaitSession(c.assign(model.AuditWatch, content, 1, time.Hour), "a join", func(s seen) bool { return s.joins > 0 })
		stop()
		c.with(func() { c.holder = c.status.Process })
	}
	takeOver()

	oldToken := config
	oldToken.Token = "rotated away"
	for range 20 {
		host, err := witness.Open(oldToken)
		if err != nil {
			t.Fatal(err)
		}
		if host.Run(t.Context()) == nil {
			t.Fatal("it ran with a token that is refused")
		}
	}
	takeOver()

	// This process gets the lease, and never hears so.
	deaf, before := config, c.holder
	deaf.APIURLs = []string{behindProxy(t, c, func(w http.ResponseWriter, r *http.Request) bool {
		c.with(func() { c.giveTasks(deafWriter{w}, r) })
		w.WriteHeader(http.StatusBadGateway)
		return true
	})}
	stop := start(t, deaf)
	c.await("the lease to pass", func() bool { return c.holder != before })
	stop()
	takeOver()
}

type deafWriter struct{ http.ResponseWriter }

func (deafWriter) Write(p []byte) (int, error) { return len(p), nil }

func TestADamagedSpoolIsReportedAndRepeatsNoTask(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 64, Size: mebibyte}
	config := c.config()
	stop := start(t, config)
	task := c.assign(model.AuditWatch, content, 1, time.Hour)
	c.awaitSession(task, "the join", func(s seen) bool { return s.joins > 0 })
	stop()

	logs, err := filepath.Glob(filepath.Join(config.SpoolDir, "v1", "*.log"))
	if err != nil || len(logs) == 0 {
		t.Fatalf("the spool has the logs %v: %v", logs, err)
	}
	stored, err := os.ReadFile(slices.Max(logs))
	if err != nil {
		t.Fatal(err)
	}
	stored[30] ^= 1
	if err := os.WriteFile(slices.Max(logs), stored, 0o600); err != nil {
		t.Fatal(err)
	}

	for _, damaged := range []bool{true, false} {
		var said bytes.Buffer
		config.Log = slog.New(slog.NewTextHandler(&said, &slog.HandlerOptions{Level: slog.LevelError}))
		c.with(func() { c.offer = model.Offer{} })
		stop = start(t, config)
		c.await("an offer", func() bool { return len(c.offer.Witnesses) > 0 })
		time.Sleep(2 * time.Millisecond) // so that the next task is dated after that poll
		c.awaitSession(c.assign(model.AuditWatch, content, 1, time.Hour), "a join", func(s seen) bool { return s.joins > 0 })
		stop()
		if strings.Contains(said.String(), "the spool is damaged") != damaged || c.finished(task).joins != 1 {
			t.Errorf("it said %q, and the task ran %d times", &said, c.finished(task).joins)
		}
	}
}
