package faultsim

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// epochMs is the true Unix time at which every run starts.
const epochMs = 1_800_000_000_000

// shape is the cluster that a run starts with.
type shape struct {
	nodes int
	// zones, unless zero, is how many zones the nodes are dealt to.
	zones              int
	replicas           roster.Replicas
	layout             fsm.Layout
	snapshotAfterBytes int
	deadAfter          time.Duration
	// upgrades, unless zero, is the switch of feature level that falls in the run.
	upgrades levelSwitch
	// splitsUpTo, unless zero, is the most torrent shards that the operator asks for.
	splitsUpTo int
	tightness
}

// world is one run.
type world struct {
	shape
	// lateCourier is the shard, if any, whose deliveries are held back.
	lateCourier fsm.Group
	policy      model.Policy
	random      *rand.Rand
	options     Options

	now       time.Duration
	events    eventQueue
	scheduled uint64
	tasks     []*task

	nodes   []*node // node n is at n-1
	network network
	load    workload
	checks  checks
	loss
	// retiring is the node, if any, that the operator is replacing.
	retiring *node
	// outliving is set while a long absence is under way.
	outliving bool

	// faultsUnderWay counts those that have begun and not ended. No other begins before calmUntil.
	faultsUnderWay int
	calmUntil      time.Duration

	resizing
	wantedShards int

	// onTurn, if set, sees each process after each of its turns.
	onTurn func(*process)

	counts    map[string]uint64
	violation error // the first; it ends the run
}

func newWorld(random *rand.Rand, shape shape, options Options) *world {
	w := &world{
		shape: shape, policy: model.DefaultPolicy(2000, 2000), random: random, options: options,
		counts:  map[string]uint64{},
		network: network{cut: map[link]bool{}, arrivals: map[link]time.Duration{}, distance: map[link]time.Duration{}, segments: map[link]segments{}},
	}
	switch shape.upgrades.from {
	case model.Level6:
		w.policy = model.SixthLevelPolicy(w.policy.WindowMs, w.policy.IntervalMs)
	case model.Level5:
		w.policy = model.FifthLevelPolicy(w.policy.WindowMs, w.policy.IntervalMs)
	case model.Level4:
		w.policy = model.FourthLevelPolicy(w.policy.WindowMs, w.policy.IntervalMs)
	case model.Level3:
		w.policy = model.ThirdLevelPolicy(w.policy.WindowMs, w.policy.IntervalMs)
	case model.Level2:
		w.policy = model.SecondLevelPolicy(w.policy.WindowMs, w.policy.IntervalMs)
	case model.Level1:
		w.policy = model.FirstLevelPolicy(w.policy.WindowMs, w.policy.IntervalMs)
	}
	w.checks = newChecks(w)
	var founders []roster.Node
	w.fewestVoters = min(shape.nodes, max(int(shape.replicas), roster.VotersMin))
	for i := range shape.nodes {
		founders = append(founders, w.addNode(shape.zoneOf(i)).entry())
	}
	for _, n := range w.nodes {
		w.must(n.found(founders))
		n.start()
	}
	return w
}

// after schedules an event. Those with the same time keep their order.
func (w *world) after(delay time.Duration, run func()) {
	w.scheduled++
	w.events.push(event{at: w.now + delay, order: w.scheduled, run: run})
}

// direct runs the world until a script returns or a check fails.
func (w *world) direct(script func(*task)) error {
	defer w.stopTasks()
	finished := false
	w.spawn(func(t *task) {
		script(t)
		finished = true
	})
	for !finished && w.violation == nil {
		next := w.events.pop()
		w.now = next.at
		next.run()
	}
	for _, n := range w.nodes {
		n.halt()
	}
	return w.violation
}

// fail ends the run. The checker is the name of the promise that was broken.
func (w *world) fail(checker, format string, args ...any) {
	number := slices.Index(promises, checker) + 1
	if w.violation == nil && (w.options.Promise == 0 || number == 0 || number == w.options.Promise) {
		w.violation = fmt.Errorf("%s: at %v: %s", checker, w.now, fmt.Sprintf(format, args...))
	}
}

// must fails the run on an error that no fault can excuse.
func (w *world) must(err error) {
	if err != nil {
		w.fail("simulator", "%v", err)
	}
}

// note counts an event of the simulator's own, and traces it.
func (w *world) note(name string, details ...any) {
	w.counts[name]++
	if w.options.Story != nil {
		_, _ = fmt.Fprintln(w.options.Story, w.now, name, details)
	}
}

func (w *world) logger(id roster.NodeID) *slog.Logger {
	if w.options.Story == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(w.options.Story, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attr slog.Attr) slog.Attr {
			if attr.Key == slog.TimeKey {
				return slog.Duration(attr.Key, w.now)
			}
			return attr
		},
	})).With("self", id)
}

func (w *world) unixMs() int64 { return epochMs + w.now.Milliseconds() }

func (w *world) chance(percent int) bool { return w.random.IntN(100) < percent }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)+1))
}

func pick[T any](w *world, items []T) T { return items[w.random.IntN(len(items))] }
