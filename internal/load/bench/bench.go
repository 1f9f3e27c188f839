// Package bench is the open-loop load generator behind `lanternhold bench`.
//
// It imports a community, preloads its peers, and then sends announces on a Poisson
// schedule that never waits for replies. Latency runs from the scheduled send, so a
// slow server or a slow generator shows as latency and never as a lower rate.
// Afterwards it checks every member's totals against what was acknowledged.
package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Report is everything that a benchmark measured.
type Report struct {
	ImportSec  float64 `json:"import_sec"`
	PreloadSec float64 `json:"preload_sec"`
	Runs       []Run   `json:"runs"`
	// Sustained stands for the runs at the highest rate that held, if a search found one.
	Sustained *Run    `json:"sustained,omitempty"`
	Totals    *Totals `json:"totals,omitempty"`
}

type bench struct {
	counting    bool   // the warm-up is over
	killNext    bool   // the next run is the one that kills a node
	disturbNext string // and what disturbs it
	*population
	target   Target
	progress io.Writer
	report   Report

	nodes     []netip.AddrPort
	pools     []*pool     // by node
	tls       *tls.Config // nil for plain HTTP
	workers   []*worker
	api       clients // nil for a tracker without accounts
	scrapers  clients // of the announce port
	witnesses []*witness
	reports   atomic.Int64 // how many have had their turn
}

// Measure runs a benchmark, and writes a line about each step to progress. A wrong
// total or a convicted member is an error, which comes with the whole report.
func Measure(ctx context.Context, options *Options, target Target, progress io.Writer) (*Report, error) {
	options = options.sized()
	if err := options.check(); err != nil {
		return nil, err
	}
	if options.KillAfter > 0 && len(target.NodePIDs) == 0 {
		return nil, errors.New("--kill-after: needs --cluster")
	}
	if len(options.Disturb) > 0 && len(target.APIURLs) == 0 {
		return nil, errors.New("--disturb: needs --cluster or --api")
	}
	people, err := openPopulation(options)
	if err != nil {
		return nil, err
	}
	b := &bench{population: people, target: target, progress: progress}
	if err := b.resolve(); err != nil {
		return nil, err
	}
	defer b.close()
	if err := b.placeWatchedPeers(); err != nil {
		return nil, err
	}
	if options.FollowReadyz {
		following, stop := context.WithCancel(ctx)
		defer stop()
		b.followReadiness(following)
	}
	err = b.load(ctx)
	if err == nil {
		err = b.runAll(ctx)
	}
	if err == nil && b.api != nil {
		err = b.check(ctx)
	}
	if len(b.report.Runs) > 0 && ctx.Err() == nil {
		err = errors.Join(err, b.save())
	}
	return &b.report, err
}

func (b *bench) say(format string, args ...any) { _, _ = fmt.Fprintf(b.progress, format+"\n", args...) }

// resolve looks the nodes up once, and deals the peers out to the workers.
func (b *bench) resolve() (err error) {
	if b.api, err = newClients(b.target.APIURLs, b.target.Token); err != nil {
		return err
	}
	spread := wideLoopback
	for _, raw := range b.target.AnnounceURLs {
		parsed, err := url.Parse(raw)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return fmt.Errorf("announce URL %q: must be http://HOST:PORT or https://HOST:PORT", raw)
		}
		addr, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)))
		if err != nil {
			return fmt.Errorf("announce URL %q: %w", raw, err)
		}
		node := netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), addr.AddrPort().Port())
		b.nodes, b.pools = append(b.nodes, node), append(b.pools, newPool(node, b.options.Pool))
		spread = spread && node.Addr().Is4() && node.Addr().IsLoopback()
		if parsed.Scheme == "https" {
			b.tls = &tls.Config{ServerName: parsed.Hostname()}
			if !b.options.Hybrid {
				b.tls.CurvePreferences = []tls.CurveID{tls.X25519}
			}
		}
	}
	if len(b.nodes) == 0 {
		return errors.New("no announce URL")
	}
	if b.scrapers, err = newClients(b.target.AnnounceURLs, ""); err != nil {
		return err
	}
	count := min(cmp.Or(b.options.Workers, min(runtime.GOMAXPROCS(0), 16)), b.stormFrom)
	for i := range count {
		b.workers = append(b.workers, &worker{
			population: b.population, first: i, stride: count, resident: i, spread: spread,
			random: rand.New(rand.NewPCG(b.options.Seed, uint64(b.options.Part<<16+i+1))), shunnedUntil: make([]time.Time, len(b.nodes)),
		})
	}
	return nil
}

func (b *bench) close() {
	b.api.close()
	b.scrapers.close()
	for _, p := range b.pools {
		p.closeIdle()
	}
	for _, w := range b.witnesses {
		w.api.close()
	}
}

// load imports the community and starts every resident peer.
func (b *bench) load(ctx context.Context) (err error) {
	if b.api != nil && !b.continued {
		began := time.Now()
		if err = b.importAll(ctx); err != nil {
			return err
		}
		b.report.ImportSec = time.Since(began).Seconds()
		b.say("imported %d members and their torrents in %.1f s", b.memberCount(), b.report.ImportSec)
		if err = b.awaitOtherParts(ctx); err != nil {
			return err
		}
	}
	began := time.Now()
	if err = b.drain(ctx); err != nil {
		return fmt.Errorf("preloading: %w", err)
	}
	b.report.PreloadSec = time.Since(began).Seconds()
	if !b.continued {
		b.say("preloaded %d peers in %.1f s", b.stormFrom, b.report.PreloadSec)
	}
	if err = b.age(ctx); err != nil {
		return fmt.Errorf("restarting clients: %w", err)
	}
	for _, p := range b.pools {
		if p.closeIdle(); b.options.Connection != connectionNew && !b.workers[0].spread {
			p.open(b.options.Pool, b.tls)
		}
	}
	if b.api != nil {
		err = b.seatWitnesses(ctx)
	}
	return err
}

// age has every resident transfer for one interval and then restart, as often as the options ask.
func (b *bench) age(ctx context.Context) error {
	for range b.options.Restarts {
		began := time.Now()
		for index := range b.stormFrom {
			b.advance(index, b.workers[0].random)
		}
		if err := b.drain(ctx); err != nil {
			return err
		}
		b.restart()
		if err := b.drain(ctx); err != nil {
			return err
		}
		b.say("restarted %d clients in %.1f s", b.stormFrom, time.Since(began).Seconds())
	}
	return nil
}

// drain uses kept-alive connections unless each member needs its own address.
func (b *bench) drain(ctx context.Context) error {
	connection := connectionNew
	if !b.workers[0].spread || b.tls != nil || b.options.AsProxy {
		connection = connectionKept
	}
	return b.onWorkers(connection, func(_ int, w *worker) error { return w.drain(ctx) })
}

// onWorkers gives every worker a fresh driver, and runs them together.
func (b *bench) onWorkers(connection string, work func(index int, w *worker) error) error {
	var group errgroup.Group
	for i, w := range b.workers {
		group.Go(func() (err error) {
			if w.driver, err = b.newDriver(connection); err != nil {
				return err
			}
			defer w.driver.close()
			w.connection = connection
			return work(i, w)
		})
	}
	return group.Wait()
}

func (b *bench) newDriver(connection string) (driver, error) {
	if b.tls == nil && (b.workers[0].spread || connection == connectionNew) {
		return newPlainDriver(b.pools)
	}
	config := b.tls.Clone()
	if config != nil && b.options.Resume {
		config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	return &dialDriver{pools: b.pools, tls: config}, nil
}
