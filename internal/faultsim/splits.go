package faultsim

import (
	"math/rand/v2"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// RunSplitting is Run for a cluster whose torrent shards split among the faults.
func RunSplitting(seed uint64, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 4))
	drawn := drawShape(random, levelSwitch{})
	drawn.addSplits(random)
	return runShape(random, drawn, options)
}

func (s *shape) addSplits(random *rand.Rand) {
	s.layout.TorrentShards, s.splitsUpTo = 1+random.IntN(2), 4<<random.IntN(2)
}

// In the runs that split up to slowSavesFrom shards or more, a child's first snapshot takes seconds, as a large one does.
const slowSavesFrom = 8

func (w *world) childSaveDelay(group fsm.Group, index uint64) time.Duration {
	if w.splitsUpTo < slowSavesFrom || w.layout.SplitOf(group) == 0 || index != replica.ChildStart().Index {
		return 0
	}
	return w.between(2*time.Second, 3*time.Second)
}

// splitFaults join the others in such a run.
var splitFaults = []fault{failDuringSplit, failDuringSplit, missSplit}

// askForSplit asks for one more shard, so that a run's splits meet different faults.
func (t *task) askForSplit() { t.wantShards(min(t.splitsUpTo, t.layout.TorrentShards+1)) }

func (t *task) wantShards(count int) {
	t.wantedShards = max(t.wantedShards, count)
	ask(t, roster.WantShards, fsm.Roster, roster.ShardsWanted{Ticket: fsm.Ticket(0).Next(t.unixMs()), Request: roster.ShardCount(count)})
}

// splitNowAndThen is the operator.
func (t *task) splitNowAndThen() {
	for t.sleep(t.between(0, faultPhase/2)); t.now < faultPhase; t.sleep(t.between(0, faultPhase/3)) {
		if t.upgraded() {
			t.askForSplit()
		}
	}
}

// failDuringSplit strikes just as the first replica has applied a split.
func failDuringSplit(t *task, n *node) {
	before := t.layout.Splits
	if !t.upgraded() {
		return
	}
	t.copyDisk(n)
	t.spawn((*task).askForSplit)
	for end := t.now + outageMax; t.layout.Splits == before; t.sleep(2 * time.Millisecond) {
		if t.now > end {
			return
		}
	}
	t.sleep(t.between(0, pick(t.world, []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond})))
	t.note("failures_during_splits", n.id)
	pick(t.world, []fault{crash, crash, powerLoss, powerLossOfAll, crashAll, pause, isolate, wipe, rollBack, fillDisk})(t, n)
}

func crashAll(t *task, _ *node) {
	for _, n := range t.members() {
		t.spawn(func(t *task) { crash(t, n) })
	}
}

// missSplit keeps a node away until the others have left a split behind.
func missSplit(t *task, n *node) {
	if t.upgraded() {
		n.kill()
		t.spawn((*task).askForSplit)
		t.sleep(t.between(time.Second, outageMax))
		n.start()
	}
}

// shardOf routes as the caller's node does.
func (c caller) shardOf(hash model.InfoHash) fsm.Group {
	if c.process == nil {
		return c.task.layout.TorrentGroup(hash)
	}
	return c.process.host.Layout().TorrentGroup(hash)
}

// noteSplit implements replica.Env.OnSplit. The world's layout is the newest that any node has known.
func (p *process) noteSplit(layout fsm.Layout) {
	_, child := layout.Sides(layout.Splits)
	p.world.layout = p.world.layout.Including(child)
	if p.host != nil {
		p.runTorrentPipeline(child)
	}
}

// LastSplit implements fsm.Splitter.
func (m *watched) LastSplit() int { return fsm.LastSplit(m.StateMachine) }

// KeepHalf implements fsm.Splitter.
func (m *watched) KeepHalf(half *fsm.Half) { fsm.KeepHalf(m.StateMachine, half) }

// Inherit implements fsm.Splitter.
func (m *watched) Inherit(half fsm.Half) error { return fsm.Inherit(m.StateMachine, half) }
