package faultsim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// node is a machine: what outlives a process.
type node struct {
	world         *world
	id            roster.NodeID
	zone          string
	disk          *disk
	restartMarker restartMarker // empty after a reboot
	// place changes when the node moves to another machine.
	place   datadir.Place
	process *process
	// settled is set if the cluster has been whole since the machine last booted. It must then need no vouch.
	settled bool
	// copies are the operator's earlier copies of the disk.
	copies []*disk
	// gone is set once the machine has been destroyed or retired.
	gone bool
	// joining is set until the operator has heard that the roster lists it.
	joining  bool
	diskFull bool

	clockOffsetMs int64
	monotonicLead time.Duration
	syncDelay     time.Duration
	applyDelay    time.Duration
	sickness      sickness
}

// restartMarker is the memory-backed file.
type restartMarker struct{ record []byte }

func (p *restartMarker) Store(record []byte) { p.record = append(p.record[:0], record...) }
func (*restartMarker) Close() error          { return nil }

// process is one run of the server on a node, and the Env of its Host.
type process struct {
	*node
	host          *replica.Host
	dir           *datadir.Dir
	store         *datadir.Store
	stateMachines map[fsm.Group]*watched
	directory     *directory.Directory

	mailbox      []func()
	turnDue      bool
	wakeAt       time.Duration
	paused, dead bool
	// resumedAt is when it last started or came out of a pause.
	resumedAt time.Duration

	writes    []logWrite // the first is being synced
	busyUntil map[fsm.Group]time.Duration
	locks     map[fsm.Group]*machineLock
	receiving map[fsm.Group]bool
	saves     int
	calls     []*call
}

func (w *world) addNode(zone string) *node {
	n := &node{world: w, id: roster.NodeID(len(w.nodes) + 1), zone: zone, disk: newDisk(), place: datadir.Place{Machine: "first"}}
	w.nodes = append(w.nodes, n)
	return n
}

// members lists the nodes that still exist.
func (w *world) members() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.gone })
}

func (n *node) entry() roster.Node {
	return roster.Node{ID: n.id, Addr: fmt.Sprintf("node%d:1", n.id), Zone: n.zone}
}

const (
	dataPath = "/data"
	// usualSegmentBytes is small, so that short runs recycle segments.
	usualSegmentBytes = 16 << 10
)

func (n *node) lockDir() (*datadir.Dir, error) {
	w := n.world
	return datadir.Lock(datadir.Options{
		Files: n.disk, Path: dataPath, Owner: datadir.Owner{Node: uint64(n.id)}, Layout: w.layout.AfterSplits(0), Logger: w.logger(n.id),
		OpenRestartMarker: func() (datadir.RestartMarker, []byte, error) { return &n.restartMarker, n.restartMarker.record, nil },
		FindPlace:         func() datadir.Place { return n.place },
		NewStoreID:        w.random.Uint64, SegmentBytes: cmp.Or(w.segmentBytes, usualSegmentBytes), ArchiveMode: archive.Stepped,
	})
}

func (n *node) found(founders []roster.Node) error {
	foundings, err := replica.Found(n.id, founders, n.world.replicas, n.world.layout, nil)
	if err != nil {
		return err
	}
	dir, err := n.lockDir()
	if err != nil {
		return err
	}
	return errors.Join(dir.Create(0, func(store *datadir.Store) error { return store.Found(foundings) }), dir.Unlock())
}

// start runs the server, unless it is running or the machine is gone.
func (n *node) start() {
	w := n.world
	if n.process != nil || n.gone {
		return
	}
	p := &process{
		node: n, stateMachines: map[fsm.Group]*watched{}, busyUntil: map[fsm.Group]time.Duration{},
		locks: map[fsm.Group]*machineLock{}, receiving: map[fsm.Group]bool{}, resumedAt: w.now,
	}
	err := p.open()
	if err != nil {
		w.fail(durability, "node %d cannot open its data directory: %v", n.id, err)
		return
	}
	config := replica.Config{
		Self: n.id, Layout: w.layout.AfterSplits(0), Level: p.store.Level(), InMemory: p.store.InMemory,
		DeadAfter: w.deadAfter, SnapshotAfterBytes: w.snapshotAfterBytes, CompareEvery: 5 * time.Second, AlwaysBeat: w.options.Beat,
	}
	for _, peer := range w.members() {
		config.Peers = append(config.Peers, peer.id)
	}
	binary.LittleEndian.PutUint64(config.Seed[:], w.random.Uint64())
	env := replica.Env{Log: p, Snapshots: snapshots{p}, Network: p, RestartMarker: p.store, Executor: p, NewStateMachine: p.newStateMachine, Logger: w.logger(n.id)}
	env.OnSplit, env.OnVote = p.noteSplit, w.checks.durability.noteVote
	w.checks.durability.noteFound(p.store.Boot.Saved)
	if p.host, err = replica.NewHost(config, env, p.store.Boot, p.time()); err != nil {
		w.must(err)
		return
	}
	n.process = p
	p.enqueue(func() {})
	w.runPipeline(p)
	if !p.store.InMemory {
		w.spawn(p.keepHistoryComplete)
	}
}

func (p *process) open() (err error) {
	if p.dir, err = p.lockDir(); err != nil {
		return err
	}
	open := p.dir.Open
	if p.diskFull {
		open = p.dir.OpenInMemory
		p.world.note("starts_in_memory", p.id)
	}
	if p.store, err = open(); err != nil {
		return err
	}
	return p.store.RaiseLevel(max(model.LevelMin, p.world.policy.FeatureLevel()))
}

func (p *process) history(group fsm.Group) *archive.Group {
	history, err := p.store.Archive.Group(group)
	p.world.must(err)
	return history
}

func (p *process) newStateMachine(group fsm.Group) fsm.StateMachine {
	w := p.world
	m := &watched{StateMachine: pipeline.StateMachines(w.layout.AfterSplits(0), w.policy)(group, watchedArchive{p.history(group), w, p, group}), process: p, group: group}
	if d, isDirectory := m.StateMachine.(*directory.Directory); isDirectory {
		p.directory = d
	}
	p.stateMachines[group] = m
	return m
}

// halt ends the process at once. The disk keeps whatever was written.
func (n *node) halt() {
	p := n.process
	if p == nil {
		return
	}
	n.process, p.dead = nil, true
	p.finishPauses()
	n.world.must(errors.Join(p.store.Close(), p.dir.Unlock()))
	n.world.counts["parts_set_aside"] += p.dir.SetAsides.Load()
	for name, count := range p.host.Counters() {
		n.world.counts[name] += count
	}
	for _, c := range p.calls {
		c.answer(nil, errNoAnswer)
	}
}

func (p *process) time() replica.Time {
	return replica.Time{Elapsed: p.world.now + p.monotonicLead, UnixMs: p.world.unixMs() + p.clockOffsetMs}
}

// enqueue gives the Host an input in its next turn. Inputs that come close together share one.
func (p *process) enqueue(input func()) {
	p.mailbox = append(p.mailbox, input)
	if !p.turnDue {
		p.turnDue = true
		p.world.after(p.world.between(0, 200*time.Microsecond), p.turn)
	}
}

// later runs an action of the process after a delay, unless it has died by then.
func (p *process) later(delay time.Duration, action func()) {
	p.world.after(delay, func() {
		if !p.dead {
			action()
		}
	})
}

func (p *process) turn() {
	p.turnDue = false
	if p.dead || p.paused {
		return
	}
	if p.store.Archive.Err() != nil {
		p.replaceArchive()
		return
	}
	inputs := p.mailbox
	p.mailbox = nil
	p.host.Begin(p.time())
	for _, input := range inputs {
		input()
	}
	if clear(inputs); p.mailbox == nil {
		p.mailbox = inputs[:0]
	}
	if wake := p.host.Flush(); wake.At != p.wakeAt {
		p.wakeAt = wake.At
		p.later(wake.At-p.time().Elapsed, func() {
			if p.wakeAt == wake.At {
				p.turn()
			}
		})
	}
	if p.world.onTurn != nil {
		p.world.onTurn(p)
	}
}

// replaceArchive starts again without an archive that has failed, as the server does.
func (p *process) replaceArchive() {
	w, cause := p.world, p.store.Archive.Err()
	if !errors.Is(cause, fsm.ErrDamaged) {
		w.fail(durability, "node %d stops on its archive: %v", p.id, cause)
	}
	w.note("archives_replaced", p.id)
	p.kill()
	w.must(p.store.SetAsideArchive(cause))
	p.start()
}

func (p *process) resume() {
	p.paused, p.resumedAt = false, p.world.now
	p.enqueue(func() {})
}
