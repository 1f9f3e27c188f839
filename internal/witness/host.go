package witness

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/memo"
	"github.com/lanternhold/lanternhold/internal/trace"
	"github.com/lanternhold/lanternhold/internal/witness/canaries"
	"github.com/lanternhold/lanternhold/internal/witness/spool"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// The machine polls twenty times an announce interval, within these limits.
	shortestPoll, longestPoll = 250 * time.Millisecond, 15 * time.Second
	// It reports three times an interval, within these.
	shortestReport, longestReport = 250 * time.Millisecond, 5 * time.Minute
	// flushTimeout is how long a stopping machine tries to empty its spool.
	flushTimeout = 3 * time.Second
	// The machine keeps this much of piece hashes, and fetches this many torrent files at once.
	torrentBytesMax, torrentFetchesMax = 64 << 20, 2
)

// Host is the witnesses that share one host and one token.
type Host struct {
	config    Config
	api       *nodes
	log       *slog.Logger
	listeners []*listener
	addresses atomic.Pointer[addresses]
	spool     *spool.Spool
	meter     meter
	turns     dialTurns
	clock     clock
	throttle  wire.Throttle
	torrents  *memo.Cache[*wire.Torrent]
	// process names this run to the cluster, and earlier the runs with this spool that may hold the lease.
	process string
	earlier []string
	// unsureUntilMs is the time up to which tasks may have begun that a damaged spool has no note of.
	// It is negative while the cluster's time is unknown. Only the polling goroutine uses it.
	unsureUntilMs int64
	// torrentShards is zero until the cluster has said.
	torrentShards atomic.Int64
	// intervalMs is the cluster's announce interval, or zero before its first reply.
	intervalMs atomic.Int64
	// canariesWanted is set while this process has the lease, and the cluster has asked for canaries.
	canariesWanted atomic.Bool
	canaries       *canaries.Pool

	mu    sync.Mutex
	tasks map[taskKey]*task
	// budget paces the tasks that begin from now on. Its first rate is the machine's own limit, which all tasks share.
	budget wire.Budget
}

// Open takes the machine's ports and its spool. Run releases them.
func Open(config Config) (_ *Host, err error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	m := &Host{
		config: config, log: config.Log, clock: clock{origin: time.Now()}, tasks: map[taskKey]*task{}, process: rand.Text(),
		turns: dialTurns{busy: map[netip.AddrPort]*turn{}}, torrents: memo.New[*wire.Torrent](torrentBytesMax, torrentFetchesMax),
	}
	m.clock.offsetMs.Store(m.clock.origin.UnixMilli())
	if m.api, err = newNodes(config.APIURLs, config.Token); err != nil {
		return nil, err
	}
	for i := range config.Witnesses {
		m.listeners = append(m.listeners, newListener(fmt.Sprintf("w%02d", i+1), &m.throttle))
	}
	m.canaries = m.newCanaries()
	m.addresses.Store(new(addresses))
	if err = m.locate(context.Background()); err == nil {
		err = m.openSpool()
	}
	if err != nil {
		return nil, errors.Join(err, m.moveTo(addresses{}))
	}
	m.meter = meter{spool: m.spool, clock: &m.clock, monthBytesMax: config.MonthBytesMax}
	m.log.Info("reports wait in the spool", "spool", config.SpoolDir, "spooled_bytes", m.spool.PendingBytes())
	return m, nil
}

// followCap replaces the budget if the cluster's cap changes it. Tasks under way keep the
// old one, since they were planned for it and would otherwise run out of time. The caller holds mu.
func (m *Host) followCap(clusterBytesPerSec int64) {
	bytesPerSec := model.LowerCap(m.config.BudgetBytesPerSec, max(0, clusterBytesPerSec))
	if m.budget == nil {
		m.budget = wire.Budget{wire.NewLimiter(m.config.BudgetBytesPerSec)}
	}
	if bytesPerSec == m.config.BudgetBytesPerSec {
		m.budget = m.budget[:1]
	} else if m.budget[len(m.budget)-1].Limit() != rate.Limit(bytesPerSec) {
		m.budget = wire.Budget{m.budget[0], wire.NewLimiter(bytesPerSec)}
	}
}

// openSpool uses a subfolder that names the format and that only its owner can
// read, since reports hold members' addresses.
func (m *Host) openSpool() (err error) {
	dir := filepath.Join(m.config.SpoolDir, "v1")
	if m.spool, err = spool.Open(vfs.Default, dir); err != nil {
		return err
	}
	if lost := m.spool.LostWrites(); lost > 0 {
		m.unsureUntilMs = -1
		m.log.Error("the spool is damaged; the reports behind the damage are lost, and count as missing", "spool", dir, "lost_writes", lost)
	}
	if err = os.Chmod(dir, 0o700); err == nil {
		m.earlier, err = m.spool.Succeed(m.process)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("spool: %w", err), m.spool.Close())
	}
	return nil
}

// Run carries out tasks until ctx ends or the cluster refuses the token. Open
// stays then drain, and what cannot be delivered stays in the spool.
func (m *Host) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	work, ctx := errgroup.WithContext(ctx)
	sending, stopSending := context.WithCancel(context.Background())
	var background errgroup.Group
	background.Go(func() error {
		m.keepLocating(ctx)
		return nil
	})
	background.Go(func() error {
		m.keepCanaries(ctx)
		return nil
	})
	background.Go(func() error {
		defer stop() // it ends early only if the spool cannot be read
		return m.keepSending(sending)
	})
	work.Go(func() error {
		defer m.withdraw()
		return m.keepPolling(ctx, work)
	})
	err := work.Wait()

	stopSending()
	err = errors.Join(err, background.Wait())
	if bytes := m.spool.PendingBytes(); bytes > 0 {
		m.log.Warn("reports stay in the spool until the next start", "bytes", bytes)
	}
	m.api.close()
	return errors.Join(err, m.moveTo(addresses{}), m.spool.Close())
}

// line spells an event of a task.
func (e *task) line(event model.WitnessEvent) []byte {
	event.Witness, event.InfoHash = e.Witness, e.InfoHash
	return trace.Append(nil, trace.WitnessLine(0, event))
}

func (m *Host) record(e *task, event model.WitnessEvent) error {
	return m.spool.Add(e.ID, e.line(event))
}

func (m *Host) interval() time.Duration {
	return time.Duration(m.intervalMs.Load()) * time.Millisecond
}

func (m *Host) pollEvery() time.Duration {
	return min(max(m.interval()/20, shortestPoll), longestPoll)
}

func (m *Host) reportEvery() time.Duration {
	return min(max(m.interval()/3, shortestReport), longestReport)
}
