package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/deaths"
	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	tickInterval = health.Tick
	// stallMax is the most that one gap between turns adds to Host.awake.
	stallMax = 4 * tickInterval

	defaultDeadAfter          = 30 * time.Second
	defaultSnapshotAfterBytes = 8 << 20
)

// Host runs a node's replicas and routes its requests. All its methods must be
// called by one goroutine at a time.
type Host struct {
	config Config
	env    Env
	random *rand.Rand
	// boot tells this run's requests and questions from an earlier run's.
	boot uint64

	now      Time
	causal   CausalTime
	holdover holdover
	// frameAt is the elapsed time at the last frame from any peer.
	frameAt time.Duration
	// kept is the restart marker's, by which a holdover outlasts the process.
	kept KeptHoldover
	// awake is the time for which this node has really been running. Silence is
	// measured in it, so that a node that was starved or paused blames nobody else.
	awake    time.Duration
	nextTick time.Duration

	surroundings Surroundings
	// forked is set for good once the disk is found to have served alone after its cluster grew.
	forked bool
	// backupExpectedUntil is when a follower that stays silent counts as retired.
	backupExpectedUntil time.Duration
	// foundUntilMs is the time of the latest entry that the disk had at the start.
	foundUntilMs int64

	spell              spell
	incarnations       Incarnations
	incarnationsDigest uint32
	layout             fsm.Layout
	groups             []*group // in the layout's order
	groupByName        map[fsm.Group]*group
	peers              []*peer // ordered by id
	plan               *roster.Plan

	router         router
	pacer          pacer
	beat           beat
	effort         effort
	cpuNotedAt     time.Duration
	writer         writer
	nodeHeartbeats nodeHeartbeats
	health         *health.Monitor
	deaths         *deaths.Watch
	undialled      Undialled
	hung           hungDisk
	readiness      readiness
	survey         survey
	counters       counters
	tail           tail

	// sending counts the snapshots of each kind that are being streamed.
	sending [fsm.KindMember + 1]int

	snapshotting        bool
	releaseAt           time.Duration // when the entries in memory are next counted
	markAt              time.Duration // when the next command of its own may go to the roster
	space               DiskSpace
	memory              Memory
	expiredCertificates []string
	resigned            bool
	diskFull            bool
	diskFullAt          time.Duration
}

// group is what a node knows of one group, whether or not it has a replica.
type group struct {
	name    fsm.Group
	replica *replica // nil if there is none
	// stateMachine outlives a replica only for the directory, which others hold.
	stateMachine fsm.StateMachine
	// members is the newest committed membership heard of from anywhere.
	members membership
	route   route
	// leftover is set while the files of a replica that was given up may remain.
	leftover bool
	dropping bool
	// recorded is set once the Log has anything of the group, and starting while a split's first snapshot is saved.
	recorded, starting bool
	// beginning is set from a split that this node has lived through until the child is first served.
	beginning bool
	// stopped says why its replica has stopped, if it has. See replica.fail.
	stopped    string
	comparison comparison
	// shelved describes its replica on a full disk, if there is one.
	shelved knowledge
	// clearedAside is that replica, if it was out of doubt when it was set aside. The restart marker still covers it.
	clearedAside ID
}

// NewHost starts a node from what it found on its disk. The first turn has
// begun when it returns.
func NewHost(config Config, env Env, boot Boot, now Time) (*Host, error) {
	if config.Self == 0 {
		return nil, errors.New("a node's id must be 1 or more")
	}
	config.DeadAfter = cmp.Or(config.DeadAfter, defaultDeadAfter)
	config.SnapshotAfterBytes = cmp.Or(config.SnapshotAfterBytes, defaultSnapshotAfterBytes)
	config.CompareEvery = cmp.Or(config.CompareEvery, defaultCompareEvery)
	config.Level = cmp.Or(config.Level, model.LevelMax)
	env.Logger = cmp.Or(env.Logger, slog.New(slog.DiscardHandler))
	h := &Host{
		config: config, env: env, random: rand.New(rand.NewChaCha8(config.Seed)),
		now: now, nextTick: now.Elapsed, groupByName: map[fsm.Group]*group{}, plan: &roster.Plan{},
		router: router{sent: map[uint64]*batch{}}, diskFull: config.InMemory, resigned: config.InMemory,
		effort: effort{BusyPercent: 100}, cpuNotedAt: now.Elapsed, // until SetCPUTime says otherwise
	}
	h.health = health.NewMonitor(config.Self, monitored{h})
	h.deaths = deaths.NewWatch(config.DeadAfter, h.signsOf)
	h.boot = h.random.Uint64()
	h.layout, h.kept, h.holdover.outvoted = config.Layout, boot.Holdover, boot.Holdover.Outvoted
	h.resumeIncarnation(&boot)
	if h.surroundings = boot.Surroundings; boot.Surroundings.Followed {
		h.backupExpectedUntil = tailAgeMax
	}
	h.publishSurroundings()
	for _, id := range config.Peers {
		if id != config.Self && id != 0 {
			h.peer(id)
		}
	}
	for _, name := range config.Layout.Groups() {
		g := &group{name: name}
		if name == fsm.Directory {
			g.stateMachine = env.NewStateMachine(name)
		}
		h.groups = append(h.groups, g)
		h.groupByName[name] = g
	}
	h.hearSplits(layoutWith(layoutWith(h.layout, boot.Saved), boot.Shelved).Splits)
	for name := range boot.Saved {
		if h.groupByName[name] == nil {
			return nil, errors.New("the data directory holds more shards than this node is set up for")
		}
	}
	for _, g := range h.groups {
		if saved := boot.Saved[g.name]; saved != nil {
			g.recorded = true
			if err := h.reopen(g, saved, &boot); err != nil {
				return nil, fmt.Errorf("%v: %w", g.name, err)
			}
		}
		if saved := boot.Shelved[g.name]; saved != nil {
			h.recallShelved(g, saved)
		}
	}
	h.recallBackedUp()
	h.redoSplits()
	h.publishCleared()
	return h, nil
}

// Begin starts a turn.
func (h *Host) Begin(now Time) {
	h.awake += min(now.Elapsed-h.now.Elapsed, stallMax)
	h.now = now
}

// Flush ends a turn. It runs the timers, and then hands over all the turn's
// output at once: one write to the Log and one frame to each peer.
func (h *Host) Flush() Wake {
	if h.now.Elapsed >= h.nextTick {
		h.nextTick = h.now.Elapsed + tickInterval
		h.tick()
	}
	wake := Wake{At: h.serveThrottled()}
	due := h.pacer.due(h.now.Elapsed)
	h.dispatch(h.maybeBeginBeat())
	if onBeat := h.beat.proposing; h.mayPropose(&wake) {
		if h.proposePacked(); onBeat {
			h.pacer.next = h.now.Elapsed // so that the replies need not wait
		}
	}
	h.confirmReads()
	if h.mayWrite(&wake) {
		h.flushWrites()
	}
	replying := h.mayReply(&wake)
	h.flushFrames(due && replying)
	if replying || h.router.pressing {
		h.deliverEndings()
	}
	if h.waitsForPacer() {
		h.waitsUntil(h.pacer.next, &wake)
	}
	wake.Gathering = h.waitsUntil(h.beat.nextAt(), &wake)
	return wake
}

func (h *Host) tick() {
	h.tickClock()
	h.tickWriteTime()
	h.tickBeat()
	h.pacer.adapt(len(h.peers), h.beat.period)
	for _, g := range h.groups {
		if g.replica != nil {
			g.replica.tick()
		}
		h.tend(g)
		h.tickRoute(g)
	}
	h.tickLoads()
	h.tickRequests()
	h.tickSurroundings()
	h.maybeReleaseEntries()
	h.maybeSnapshot()
	h.tickHungDisk()
	h.maybeMarkDead()
	h.maybePinStore()
	h.maybePlaceChild()
	h.maybeRecordDistances()
	h.tickHealth()
	h.tickReadiness()
	h.tickNodeHeartbeat()
}

// tend starts and ends this node's replica of a group as the roster plans.
// A replica with state is not ended here: only its group can remove it.
func (h *Host) tend(g *group) {
	wanted := roster.KeptEverywhere(g.name) || h.plan.Holds(h.config.Self, g.name)
	inherits, past := h.inherits(g)
	switch r := g.replica; {
	case h.writesNothing() || h.diskFull && !roster.KeptEverywhere(g.name):
		h.setAside(g)
	case r != nil:
		if !wanted && r.trust() == Empty {
			r.retire("it is no longer planned here")
		}
	case g.dropping || g.stopped != "" || inherits && past == nil:
	case inherits:
		past.passVote(g)
	case wanted:
		h.join(g)
	case g.leftover && h.whole(g) && h.copiesKept(g) && !h.snapshotting:
		h.dropLeftover(g)
	}
}

// dropLeftover deletes the data of a replica that was given up. That waits until
// the group is whole without it, since an old copy is better than none.
func (h *Host) dropLeftover(g *group) {
	g.leftover, g.dropping = false, true
	h.write(Record{Group: g.name, State: tombstone(g.members), Clear: true})
	h.afterSync(func() {
		h.env.Executor.Run(g.name, func() { h.env.Snapshots.Drop(g.name) }, func() {
			g.dropping = false
			h.counters[replicasDropped]++
		})
	})
}

// adopt takes a new version of the roster.
func (h *Host) adopt(plan *roster.Plan) {
	if plan == h.plan {
		return
	}
	h.plan, h.markAt = plan, 0
	h.hearSplits(layoutWith(h.layout, plan.Placement).Splits)
	for _, node := range plan.Nodes {
		if node.ID != h.config.Self {
			h.peer(node.ID)
		}
	}
	h.env.Network.Meet(plan)
}

// Plan returns this node's version of the roster.
func (h *Host) Plan() *roster.Plan { return h.plan }

// Leads reports whether this node believes that it leads a group. It may be
// wrong for up to two seconds, so it is a hint for sharing out work.
func (h *Host) Leads(name fsm.Group) bool {
	g := h.groupByName[name]
	return g != nil && g.replica != nil && g.replica.lead != nil
}

// Inspect runs visit on the group's Executor with this node's copy of the
// Machine and the last stamp applied to it. It returns false, and does not, if
// there is no copy that is out of doubt.
func (h *Host) Inspect(name fsm.Group, visit func(m fsm.StateMachine, last fsm.Stamp)) bool {
	g := h.groupByName[name]
	if g == nil || g.replica == nil || g.replica.trust() < BelowFloor || g.replica.restoring() {
		return false
	}
	last := fsm.Stamp{AtMs: g.replica.handed.AtMs, Index: g.replica.handed.Index}
	g.replica.execute(func(m fsm.StateMachine) { visit(m, last) }, func() {})
	return true
}

// jitter returns a random duration below limit.
func (h *Host) jitter(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit)))
}
