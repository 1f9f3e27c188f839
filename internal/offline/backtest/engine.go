package backtest

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// Layout is fixed, so that a result does not depend on the machine's cores.
var Layout = fsm.Layout{TorrentShards: 4, MemberShards: 4}

// Options configures an Engine.
type Options struct {
	WindowMs, IntervalMs int64
	// Layout, if set, stands in for the package's.
	Layout fsm.Layout
	// ByTorrent delivers findings in the order in which feature level 5 judges them, so that an earlier level can be compared with that.
	ByTorrent bool
	// Live counts and lists peers as a cluster does those that read its replies, and not as those of a log. It gives no redirects.
	Live bool
	// BarMembers sets the bar for conviction as on a site of that many members, if the trace has fewer.
	BarMembers int64
	// Parallel works on the shards side by side, with the same result. The hooks
	// are then called concurrently.
	Parallel bool
	// BeforeLine, if set, comes before Run feeds each line.
	BeforeLine func(*Engine, *trace.Line) error
	// OnWindow, if set, sees each window as it is scored.
	OnWindow func(*evidence.Inputs, *evidence.Result)
	// OnStep, if set, sees each verdict and credit entry, in order for each member.
	OnStep func(*ledger.StoredStep)
	// OnHistory, if set, sees the same steps by pages, with their policies.
	OnHistory func(*ledger.HistoryPage) error
	// Founding, if set, stands in for model.DefaultPolicy, as to begin at an earlier feature level.
	Founding func(windowMs, intervalMs int64) model.Policy
	// Archives, if set, gives each shard somewhere to keep its history. It does not go with OnStep or OnHistory.
	Archives func(fsm.Group) fsm.Archive
}

func (o *Options) showsSteps() bool { return o.OnStep != nil || o.OnHistory != nil }

// Engine is a whole cluster in memory. It is not for concurrent use.
type Engine struct {
	options   Options
	layout    fsm.Layout
	host      host
	directory *directory.Directory
	shards    []*torrent.Shard
	sources   []source
	histories []fsm.MemoryArchive // of each member shard, since OnStep last saw it

	declared       directory.Rows    // not yet imported
	hybrids        directory.Hybrids // among those
	policyRevision uint64
	mergedBatches  uint64     // see Options.ByTorrent
	addressTicket  fsm.Ticket // of the last address line
	witnesses      witnesses
	hasCanaries    bool // from the first offer on, when every torrent is taken to be private
	command        []byte

	grid
	tickedMs int64 // zero before the first line with a time
	roundMs  int64 // when the pipeline last ran
	open     bool  // whether anything was not yet final then
}

// source is one torrent shard and the pipeline's steps on it.
type source struct {
	finalizer  pipeline.Finalizer
	courier    pipeline.Courier
	work       torrent.Work
	deliveries torrent.Deliveries
}

// New returns an empty cluster.
func New(options Options) (*Engine, error) {
	if err := model.CheckPeriods(options.WindowMs, options.IntervalMs); err != nil {
		return nil, err
	}
	if options.Founding == nil {
		options.Founding = model.DefaultPolicy
	}
	policy := options.Founding(options.WindowMs, options.IntervalMs)
	policy.Members = max(policy.Members, options.BarMembers)
	policy.CompactHistory = options.Archives != nil // packing changes no result, and would keep steps from OnStep
	layout := cmp.Or(options.Layout, Layout)
	e := &Engine{
		layout:         layout,
		options:        options,
		directory:      directory.New(policy, new(fsm.MemoryArchive)),
		histories:      make([]fsm.MemoryArchive, layout.MemberShards),
		policyRevision: policy.Revision,
		grid:           gridOf(&policy),
	}
	e.host.add(fsm.Directory, e.directory)
	newHost := pipeline.StateMachines(e.layout, policy)
	for _, group := range e.layout.TorrentGroups() {
		e.addTorrentShard(group)
	}
	for i, group := range e.layout.MemberGroups() {
		var archive fsm.Archive = noArchive{}
		if options.showsSteps() {
			archive = &e.histories[i]
		}
		archive = ledger.KeepingFreeCopies(archive)
		if options.Archives != nil {
			archive = options.Archives(group)
		}
		e.host.add(group, newHost(group, archive))
	}
	return e, nil
}

func (e *Engine) addTorrentShard(group fsm.Group) *torrent.Shard {
	var archive fsm.Archive = noArchive{}
	if e.options.Archives != nil {
		archive = e.options.Archives(group)
	}
	shard := torrent.New(group, e.layout, e.directory.Policy(), archive)
	shard.AssumePlainLists(true)
	e.host.add(group, shard)
	e.shards = append(e.shards, shard)
	e.sources = append(e.sources, source{
		finalizer: pipeline.Finalizer{Caller: &e.host, Layout: e.layout, Shard: group, OnScored: e.options.OnWindow, Unauditable: e.unauditable},
		courier:   pipeline.Courier{Caller: &e.host, Shard: group},
	})
	return shard
}

// Split makes the next split of a torrent shard.
func (e *Engine) Split() error {
	parent, child := e.layout.Sides(e.layout.Splits + 1)
	half, err := torrent.Split.Call(&e.host, parent, &fsm.Split{Number: e.layout.Splits + 1})
	if err != nil {
		return err
	}
	e.layout = e.layout.Including(child)
	shard := e.addTorrentShard(child)
	defer shard.AssumePlainLists(e.shards[parent.Index()].AssumesPlainLists())
	return shard.Restore(half)
}

// Snapshot returns a group's.
func (e *Engine) Snapshot(group fsm.Group) []byte {
	g := e.host.find(group)
	g.catchUp()
	return g.Snapshot(nil)
}

// Layout is the engine's fsm.ShardMap.
func (e *Engine) Layout() fsm.Layout { return e.layout }

// Caller reaches the engine's state machines at its present time, for the audit
// planner for example. Call Advance first.
func (e *Engine) Caller() fsm.Caller { return &e.host }

// Directory returns the engine's directory.
func (e *Engine) Directory() *directory.Directory { return e.directory }

// NowMs returns the engine's time.
func (e *Engine) NowMs() int64 { return e.host.nowMs }

// sync imports the pending declarations, and spreads a changed policy.
func (e *Engine) sync() error {
	if len(e.declared.Members)+len(e.declared.Torrents) > 0 {
		if err := directory.Import(&e.host, directory.Act{}, &e.declared); err != nil {
			return err
		}
		if _, err := directory.NameHybrids.Call(&e.host, fsm.Directory, &e.hybrids); err != nil {
			return err
		}
		e.declared, e.hybrids = directory.Rows{}, nil
	}
	policy := e.directory.Policy()
	if policy.Revision == e.policyRevision {
		return nil
	}
	e.policyRevision = policy.Revision
	for _, group := range append(e.layout.TorrentGroups(), e.layout.MemberGroups()...) {
		if err := pipeline.SetPolicy(&e.host, group, new(policy)); err != nil {
			return err
		}
	}
	return nil
}

// unauditable is false in a trace with assignments, whose torrents had their files though the trace lacks them.
func (e *Engine) unauditable(hash model.InfoHash) bool {
	return !e.witnesses.assigned && e.directory.Unauditable(hash)
}
