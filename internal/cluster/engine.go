package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/link"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// resignWaitMax bounds the handover of leaderships. When the whole cluster
	// stops at once there is nobody to take them.
	resignWaitMax = time.Second
	// stopWaitMax is how long a store that is closing may go without finishing a sync.
	stopWaitMax = 10 * time.Second
	// replaceWaitMax takes its place when the node will go on. Closing waits for work that cannot be
	// interrupted, such as Pebble's search of a bad block for a flipped bit, and starved cores prolong that.
	replaceWaitMax = 5 * time.Minute
)

var (
	errStuck  = errors.New("the store did not close in time, so its disk may have stopped answering")
	errForked = errors.New("the store is a fork of the cluster's")
)

// engine is one Host with its store, links and goroutines.
type engine struct {
	node             *Node
	logger           *slog.Logger
	store            *datadir.Store
	mesh             *link.Mesh
	groups           map[fsm.Group]*groupQueues // all that splits can ever make; never changed
	inbox            inbox
	ready, inService atomic.Bool
	diskFull         atomic.Bool
	busyPercent      atomic.Int32
	hurried          atomic.Bool // see replica.Snapshots
	// currentPlan is the last version of the roster that was known to be its latest.
	currentPlan atomic.Pointer[roster.Plan]
	// restores has a place for each core. More at once would only add memory.
	restores      *semaphore.Weighted
	restorePlaces int64
	// captures has one for every four cores. A backup asks for several groups' states at once.
	captures  *semaphore.Weighted
	capturing disk.Progress

	host    *replica.Host // only its holder may touch it; see inbox
	driver  driver        // likewise
	started time.Time

	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup
}

func newEngine(n *Node, store *datadir.Store) (*engine, error) {
	e := &engine{node: n, logger: n.dir.Logger, store: store, started: time.Now(), driver: driver{timer: time.NewTimer(0)}}
	e.inbox = inbox{wake: make(chan struct{}, 1), turns: func() { e.runTurns(guestTurnsMax) }, held: true} // by the loop, once there is a Host
	e.ctx, e.stop = context.WithCancelCause(context.Background())
	e.restorePlaces = int64(runtime.GOMAXPROCS(0))
	e.restores = semaphore.NewWeighted(e.restorePlaces)
	e.captures = semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4)))
	if err := store.RaiseLevel(max(model.LevelMin, cmp.Or(n.config.FoundingLevel, model.LevelMax))); err != nil {
		e.stop(err)
		return nil, err
	}
	net := newNetwork(e)
	err := e.startGroups()
	if err == nil {
		net.Meet(new(roster.Plan))
		e.host, err = replica.NewHost(e.hostConfig(net), replica.Env{
			Log: startLogWriter(e), Snapshots: net.snapshots, Network: net, RestartMarker: store, Executor: executor{e},
			NewStateMachine: e.newStateMachine, Logger: e.logger, OnSplit: func(layout fsm.Layout) { n.layout.Store(&layout) },
		}, store.Boot, e.now())
		store.Boot.Saved, store.Boot.Shelved = nil, nil // so that entries are freed once they are compacted
	}
	if err != nil {
		e.stop(err)
		e.mesh.Close()
		e.tasks.Wait()
		return nil, err
	}
	e.diskFull.Store(store.InMemory)
	e.mesh.KeepProbing(e.probesAddresses)
	e.tasks.Go(e.loop)
	e.tasks.Go(e.awaitUpgrade)
	e.tasks.Go(e.settleEpoch)
	e.tasks.Go(e.refillTail)
	e.tasks.Go(e.tendDisk)
	e.tasks.Go(func() { e.keepLaterPeers(net.later) })
	if n.config.virtualBoot.IsZero() {
		e.tasks.Go(e.watchCPU)
	}
	if store.InMemory {
		e.tasks.Go(e.awaitSpace)
	} else {
		e.tasks.Go(e.keepScrubbing)
		e.tasks.Go(e.repeatSnapshot)
		e.tasks.Go(e.watchFiles)
		e.tasks.Go(e.keepHistoryComplete)
	}
	return e, nil
}

func (e *engine) hostConfig(net *network) replica.Config {
	c := &e.node.config
	config := replica.Config{
		Self: e.node.self.ID, Layout: e.node.Layout(), SnapshotAfterBytes: c.SnapshotAfterBytes, CompareEvery: c.CompareEvery,
		Level: e.mesh.Level(), Version: c.Version, Store: e.store.ID, InMemory: e.store.InMemory,
		UpgradeHold: e.upgradeHold(false), Uptime: c.uptime() - time.Since(e.started),
	}
	for _, peer := range slices.Concat(c.Peers, net.later) {
		if peer.ID != config.Self {
			config.Peers = append(config.Peers, peer.ID)
		}
	}
	for _, id := range net.removed {
		config.Removed = append(config.Removed, idOf(link.Peer{Node: id}))
	}
	_, _ = rand.Read(config.Seed[:]) // never fails
	return config
}

// uptime reads the machine's monotonic clock, of which package time gives only differences.
func (c *Config) uptime() time.Duration {
	if !c.virtualBoot.IsZero() {
		return time.Since(c.virtualBoot)
	}
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Every system has this clock.
	return time.Duration(now.Nano())
}

func (e *engine) now() replica.Time {
	now := time.Now()
	return replica.Time{Elapsed: now.Sub(e.started), UnixMs: now.UnixMilli()}
}

func (e *engine) publish() {
	if e.host.IsASpentFork() {
		e.stop(errForked)
	}
	running := e.ctx.Err() == nil
	e.ready.Store(running && e.knowsEpoch() && e.host.Ready())
	e.inService.Store(running && e.knowsEpoch() && e.host.InService())
	e.host.SetUndialled(e.undialled())
	busyPercent := e.host.BusyPercent()
	e.busyPercent.Store(int32(busyPercent))
	yield.SetBusy(running && busyPercent >= yield.BusyPercent)
	if e.host.PlanIsCurrent() {
		e.mesh.NoteCurrent()
		e.currentPlan.Store(e.host.Plan())
	}
	for _, group := range e.host.Layout().Groups() {
		e.groups[group].leads.Store(running && e.host.Leads(group))
	}
}

// resign hands leaderships over, so that a planned stop needs no election.
func (e *engine) resign() {
	e.inbox.enqueue(e.host.Resign)
	for deadline := time.Now().Add(resignWaitMax); time.Now().Before(deadline); time.Sleep(publishEvery) {
		leads, _ := ask(e, func(h *replica.Host) bool { return slices.ContainsFunc(e.node.Layout().Groups(), h.Leads) })
		if !leads || e.mesh.Connected() == 0 {
			return
		}
	}
}

// replaceable reports whether a stopped engine's node can go on with another.
func (e *engine) replaceable() bool {
	cause := context.Cause(e.ctx)
	return errors.Is(cause, errSpaceAgain) || errors.Is(cause, errForked) || disk.IsFull(cause) || errors.Is(e.store.Archive.Err(), disk.ErrDamaged)
}

// close waits for a stopped engine's goroutines, and releases its store.
func (e *engine) close() error {
	closed := make(chan error, 1)
	go func() {
		e.mesh.Close()
		e.tasks.Wait()
		closed <- e.store.Close()
	}()
	if e.replaceable() {
		select {
		case err := <-closed:
			return err
		case <-time.After(replaceWaitMax - stopWaitMax):
		case <-e.node.closing.Done():
		}
	}
	for {
		syncs := e.node.files.Syncs.Load()
		select {
		case err := <-closed:
			return err
		case <-time.After(stopWaitMax):
			if e.node.files.Syncs.Load() == syncs {
				return errStuck
			}
		}
	}
}
