package witness_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness"
)

const childAPI = "WITNESS_TEST_API"

// TestMain lets a test run a machine as a process of its own, with the default spool.
func TestMain(m *testing.M) {
	if url := os.Getenv(childAPI); url != "" {
		host, err := witness.Open(witness.Config{
			APIURLs: []string{url}, Token: token, Listen: anyPort, Witnesses: 16,
			BudgetBytesPerSec: 1 << 40, Log: slog.New(slog.DiscardHandler),
		})
		if err == nil {
			err = host.Run(context.Background())
		}
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func spawn(tb testing.TB, c *cluster, stateDir string, env ...string) (child *exec.Cmd, kill func()) {
	child = exec.Command(os.Args[0])
	child.Env = append(os.Environ(), append(env, childAPI+"="+c.url, "STATE_DIRECTORY=", "XDG_STATE_HOME="+stateDir)...)
	child.Stderr = os.Stderr
	if err := child.Start(); err != nil {
		tb.Fatal(err)
	}
	kill = func() {
		_ = child.Process.Kill()
		_ = child.Wait()
	}
	tb.Cleanup(kill)
	return child, kill
}

func TestReportsSurviveAnOutageAndACrash(t *testing.T) {
	t.Parallel()
	c, stateDir := newCluster(t), t.TempDir()
	quick, slow := &swarm.Content{Seed: 20, Size: mebibyte}, &swarm.Content{Seed: 21, Size: 64 * mebibyte}
	var refused []model.WitnessEvent
	c.answer = func(batch []model.WitnessEvent) int {
		refused = batch
		return http.StatusServiceUnavailable
	}
	_, kill := spawn(t, c, stateDir)
	cutShort := c.assign(model.AuditClosed, slow, slow.Size, time.Hour, seed(t, slow, slow, capped(100_000)).addr)
	done := c.assign(model.AuditClosed, quick, quick.Size, time.Hour, seed(t, quick, quick).addr)
	c.await("both stays' reports", func() bool {
		return slices.ContainsFunc(refused, func(e model.WitnessEvent) bool { return e.Report != nil && e.Report.Final }) &&
			slices.ContainsFunc(refused, func(e model.WitnessEvent) bool { return e.Report != nil && e.InfoHash == cutShort.InfoHash })
	})
	kill()

	c.with(func() { c.answer, c.offer = nil, model.Offer{} })
	spawn(t, c, stateDir)
	c.finished(c.assign(model.AuditClosed, quick, 1, time.Hour, done.Dial...)) // by now it has seen the old tasks again
	if session := c.finished(done); session.joins != 1 || session.peers[done.Dial[0]].Received != quick.Size {
		t.Errorf("the finished stay shows as %+v", session)
	}
	if session := c.awaitSession(cutShort, "a report", func(s seen) bool { return s.ToMs > 0 }); session.joins != 1 || session.final {
		t.Errorf("a stay that lost count must be neither resumed nor closed, but shows as %+v", session)
	}
}

func TestStoppingDrainsAndReports(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 22, Size: 8 * mebibyte}
	stop := start(t, c.config())
	member := seed(t, content, content, capped(500_000))
	task := c.assign(model.AuditClosed, content, content.Size, time.Hour, member.addr)
	c.awaitSession(task, "payload", func(s seen) bool { return s.peers[member.addr].Received > 0 })
	stop()
	if got := c.finished(task).peers[member.addr]; got.Received != member.sent() || got.Received == content.Size {
		t.Errorf("the client sent %d bytes, and the witness saw %+v", member.sent(), got)
	}
	c.await("the offer's withdrawal", func() bool { return len(c.offer.Witnesses) == 0 })
}

func TestFailsOverAndKeepsTheClustersTime(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 23, Size: mebibyte}
	c.aheadMs = -3 * time.Hour.Milliseconds()
	cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer cutOff.Close()
	config := c.config()
	config.APIURLs = []string{cutOff.URL, c.url}
	start(t, config)
	task := c.assign(model.AuditServing, content, content.Size, time.Minute, seed(t, content, content).addr)
	if session := c.finished(task); session.FromMs < task.FromMs-1000 || session.ToMs > task.ToMs {
		t.Errorf("stayed for %+v on an errand for %+v", session.Period, task.Period)
	}
}

func TestAClockJumpRepeatsNoTask(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 28, Size: mebibyte}
	start(t, c.config())
	first := c.assign(model.AuditClosed, content, 1, time.Minute, seed(t, content, content).addr)
	c.finished(first)
	for _, aheadMs := range []int64{model.DayMs, 0} {
		c.with(func() { c.aheadMs = aheadMs })
		c.finished(c.assign(model.AuditClosed, content, 1, time.Minute, first.Dial...))
	}
	if session := c.finished(first); session.joins != 1 {
		t.Errorf("the member served one audit %d times", session.joins)
	}
}

func TestARefusedEventHoldsUpNoOthers(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusBadRequest, http.StatusConflict} {
		t.Run(http.StatusText(status), func(t *testing.T) { refuseOneSession(t, status) })
	}
}

func refuseOneSession(t *testing.T, status int) {
	c, bad, good := newCluster(t), &swarm.Content{Seed: 24, Size: mebibyte}, &swarm.Content{Seed: 25, Size: mebibyte}
	badHash := bad.Torrent().InfoHash
	mixed := false
	c.answer = func(batch []model.WitnessEvent) int {
		isBad := func(e model.WitnessEvent) bool { return e.InfoHash == badHash }
		mixed = mixed || slices.ContainsFunc(batch, isBad) && slices.ContainsFunc(batch, func(e model.WitnessEvent) bool { return !isBad(e) })
		switch {
		case !mixed:
			return http.StatusServiceUnavailable
		case slices.ContainsFunc(batch, isBad):
			return status
		}
		return http.StatusOK
	}
	start(t, c.config())
	c.assign(model.AuditWatch, bad, 1, 2*time.Second)
	task := c.assign(model.AuditWatch, good, good.Size, time.Minute, seed(t, good, good).addr)
	if session := c.finished(task); session.joins != 1 || session.peers[task.Dial[0]].Received != good.Size {
		t.Errorf("the witness saw %+v", session)
	}
}

func TestJoinsNoSwarmThatItCannotCheck(t *testing.T) {
	t.Parallel()
	c, forged, good := newCluster(t), &swarm.Content{Seed: 26, Size: mebibyte}, &swarm.Content{Seed: 27, Size: mebibyte}
	config := c.config()
	start(t, config)()
	c.offer.Witnesses = []model.Endpoint{{Name: "w01"}}
	task := c.assign(model.AuditClosed, forged, 1, time.Minute)
	c.with(func() { c.infos[task.InfoHash.String()] = good.Info() })
	start(t, config)
	c.finished(c.assign(model.AuditClosed, good, 1, 2*time.Second))
	c.with(func() {
		if session := c.sum(task); session.joins != 0 {
			t.Errorf("joined with another torrent's hashes: %+v", session)
		}
	})
}

func TestBadSettingsNameTheField(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	running := c.config()
	start(t, running)
	for field, change := range map[string]func(*witness.Config){
		"token": func(config *witness.Config) { config.Token = "another" },
		"listen": func(config *witness.Config) {
			only := taken.Addr().(*net.TCPAddr).AddrPort()
			config.Listen, config.LastPort, config.Witnesses = []netip.AddrPort{only}, only.Port(), 1
		},
		"listen: ports": func(config *witness.Config) { config.LastPort = 10_003 },
		"advertise":     func(config *witness.Config) { config.Advertise = []string{"192.0.2.1:70000"} },
		"witnesses":     func(config *witness.Config) { config.Witnesses = 0 },
		"budget":        func(config *witness.Config) { config.BudgetBytesPerSec = 0 },
		"spool":         func(config *witness.Config) { config.SpoolDir = running.SpoolDir },
	} {
		config := c.config()
		change(&config)
		host, err := witness.Open(config)
		if err == nil {
			err = host.Run(t.Context())
		}
		if err == nil || !strings.HasPrefix(err.Error(), field) {
			t.Errorf("%s: got %v", field, err)
		}
	}
}
