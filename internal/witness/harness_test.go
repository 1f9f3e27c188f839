package witness_test

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anacrolix/torrent"
	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/stock"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/trace"
	"github.com/lanternhold/lanternhold/internal/witness"
)

const (
	token     = "machine-token"
	mebibyte  = 1 << 20
	connectMs = 4000
)

var anyPort = []netip.AddrPort{netip.AddrPortFrom(swarm.Loopback(0), 0)}

// cluster stands in for the witness routes, and records what they are sent.
type cluster struct {
	tb  testing.TB
	url string

	mu     sync.Mutex
	offer  model.Offer
	status model.HostStatus
	// leaseTaken makes it a cluster in which another process has the lease.
	leaseTaken bool
	tasks      []model.Task
	infos      map[string][]byte
	events     []model.WitnessEvent
	// aheadMs is how far the cluster's clock is from the machine's.
	aheadMs    int64
	intervalMs int64
	// bytesPerSec is its cap on the machine's bandwidth.
	bytesPerSec int64
	// shards is how many torrent shards it says that it has, and unanswered those whose tasks it leaves out.
	shards     int
	unanswered []int
	// holder, if set, is the process that has the lease, which then goes as in a real cluster.
	holder string
	// member is the one that new tasks name.
	member model.MemberID
	// left is what they say that their endpoints lack.
	left []int64
	// fetches counts the requests for torrent files.
	fetches int
	// answer, if set, gives the status for a batch of events.
	answer func([]model.WitnessEvent) int
}

func newCluster(tb testing.TB) *cluster {
	c := &cluster{tb: tb, infos: map[string][]byte{}, intervalMs: 1000}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/witness/tasks", func(w http.ResponseWriter, r *http.Request) {
		if c.leaseTaken {
			refuse(w, http.StatusConflict)
		} else {
			c.giveTasks(w, r)
		}
	})
	routes.HandleFunc("GET /v1/witness/torrents/{hash}", func(w http.ResponseWriter, r *http.Request) {
		c.fetches++
		_, _ = w.Write(c.infos[r.PathValue("hash")])
	})
	routes.HandleFunc("POST /v1/witness/events", c.takeEvents)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.Header.Get("Authorization"), "Bearer "+token) {
			refuse(w, http.StatusUnauthorized)
			return
		}
		c.with(func() { routes.ServeHTTP(w, r) })
	}))
	tb.Cleanup(server.Close)
	c.url = server.URL
	return c
}

// refuse answers as the API does.
func refuse(w http.ResponseWriter, status int) {
	w.WriteHeader(status)
	_, _ = io.WriteString(w, `{"error":"line 1: refused"}`)
}

func (c *cluster) giveTasks(w http.ResponseWriter, r *http.Request) {
	var request struct {
		model.Offer
		Status model.HostStatus `json:"status"`
	}
	if json.NewDecoder(r.Body).Decode(&request) != nil {
		return
	}
	if c.holder != "" {
		if c.holder != request.Status.Process && c.holder != request.Status.Replaces {
			refuse(w, http.StatusConflict)
			return
		}
		c.holder = request.Status.Process
	}
	c.offer, c.status = request.Offer, request.Status
	_ = json.NewEncoder(w).Encode(map[string]any{
		"assignments": c.tasks, "interval_ms": c.intervalMs, "now_ms": time.Now().UnixMilli() + c.aheadMs,
		"torrent_shards": c.shards, "unanswered_shards": c.unanswered, "bytes_per_sec": c.bytesPerSec,
	})
}

func (c *cluster) takeEvents(w http.ResponseWriter, r *http.Request) {
	var batch []model.WitnessEvent
	for line, err := range trace.Lines(r.Body) {
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable) // a machine that was killed in mid-request
			return
		}
		batch = append(batch, line.Witness)
	}
	if c.answer != nil {
		if status := c.answer(batch); status != http.StatusOK {
			refuse(w, status)
			return
		}
	}
	for _, event := range batch {
		if !slices.ContainsFunc(c.events, func(known model.WitnessEvent) bool { return reflect.DeepEqual(known, event) }) {
			c.events = append(c.events, event)
		}
	}
}

func (c *cluster) with(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) await(what string, holds func() bool) {
	c.tb.Helper()
	for deadline, ok := time.Now().Add(time.Minute), false; !ok; time.Sleep(10 * time.Millisecond) {
		c.with(func() { ok = holds() })
		if !ok && time.Now().After(deadline) {
			c.tb.Fatalf("never saw %s", what)
		}
	}
}

// assign sends a witness to take bytes from the given endpoints.
func (c *cluster) assign(kind model.AuditKind, content *swarm.Content, takeBytes int64, length time.Duration, dial ...netip.AddrPort) (task model.Task) {
	c.await("an offer", func() bool { return len(c.offer.Witnesses) > 0 })
	hash, info := content.Torrent().InfoHash, content.Info()
	c.with(func() {
		listener, nowMs := c.offer.Witnesses[len(c.tasks)%len(c.offer.Witnesses)], time.Now().UnixMilli()+c.aheadMs
		task = model.Task{Dial: dial, Left: c.left, ConnectMs: connectMs, Assignment: model.Assignment{
			ID: uint64(len(c.tasks) + 1), Kind: kind, Member: c.member, InfoHash: hash, Witness: listener.Name, Addr: listener.Addr, Shown: true,
			Period: model.Period{FromMs: nowMs, ToMs: nowMs + length.Milliseconds()}, TakeBytes: takeBytes,
		}}
		c.tasks, c.infos[hash.String()] = append(c.tasks, task), info
	})
	return task
}

// seen is the sum of one session's events.
type seen struct {
	joins int
	final bool
	model.Period
	peers map[netip.AddrPort]model.PeerObservation
}

// sum adds up a task's events, and checks that its reports tile the session. The
// caller holds mu.
func (c *cluster) sum(task model.Task) seen {
	s := seen{peers: map[netip.AddrPort]model.PeerObservation{}}
	var last *model.WitnessReport
	for _, event := range c.events {
		if event.Witness != task.Witness || event.InfoHash != task.InfoHash || event.Trial != nil {
			continue
		}
		report := event.Report
		if report == nil {
			s.joins++
			continue
		}
		if last == nil {
			s.FromMs = report.FromMs
		} else if last.Final || report.FromMs != last.ToMs || report.Seq != last.Seq+1 {
			c.tb.Errorf("report %+v does not follow %+v", report, last)
		}
		last, s.final, s.ToMs = report, report.Final, report.ToMs
		for _, peer := range report.Peers {
			total := s.peers[peer.Addr]
			total.Received += peer.Received
			total.Failed += peer.Failed
			total.WantedMs += peer.WantedMs
			total.UnchokedMs += peer.UnchokedMs
			total.Pieces = append(total.Pieces, peer.Pieces...)
			s.peers[peer.Addr] = total
		}
	}
	return s
}

func (c *cluster) awaitSession(task model.Task, what string, holds func(seen) bool) (s seen) {
	c.tb.Helper()
	c.await(what, func() bool {
		s = c.sum(task)
		return holds(s)
	})
	return s
}

func (c *cluster) finished(task model.Task) seen {
	c.tb.Helper()
	return c.awaitSession(task, "a final report", func(s seen) bool { return s.final })
}

func (c *cluster) config() witness.Config {
	return witness.Config{
		APIURLs: []string{c.url}, Token: token, Listen: anyPort, Witnesses: 16,
		BudgetBytesPerSec: 1 << 40, SpoolDir: c.tb.TempDir(), Log: slog.New(slog.DiscardHandler),
	}
}

// start runs a machine until the test ends or stop is called.
func start(tb testing.TB, config witness.Config) (stop func()) {
	host, err := witness.Open(config)
	if err != nil {
		tb.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- host.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			tb.Error(err)
		}
	})
	tb.Cleanup(stop)
	return stop
}

// seeder is an anacrolix client with one torrent.
type seeder struct {
	*torrent.Torrent
	addr netip.AddrPort
}

func (s seeder) sent() int64 {
	stats := s.Stats()
	return stats.BytesWrittenData.Int64()
}

func seed(tb testing.TB, content *swarm.Content, data io.ReaderAt, changes ...func(*torrent.ClientConfig)) seeder {
	config := stock.Config(netip.AddrPortFrom(swarm.Loopback(1), 0), rate.NewLimiter(rate.Inf, 0))
	for _, change := range changes {
		change(config)
	}
	client, err := stock.Start(config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { client.Close() })
	t, err := client.Join(content.Info(), data, true)
	if err != nil {
		tb.Fatal(err)
	}
	return seeder{t, client.Addr}
}

func capped(bytesPerSec float64) func(*torrent.ClientConfig) {
	return func(config *torrent.ClientConfig) {
		config.UploadRateLimiter = rate.NewLimiter(rate.Limit(bytesPerSec), 16<<10)
	}
}
