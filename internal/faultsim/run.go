package faultsim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	faultPhase = 40 * time.Second
	// recoveryMax is how long a healed cluster has for each stage of catching up.
	recoveryMax = 60 * time.Second
)

// Options change what a run reports, and never what happens in it.
type Options struct {
	// Story, if set, is given the faults and what the nodes log.
	Story io.Writer
	// Promise, unless zero, is the number of the only promise whose checker ends
	// the run. One bug can break several, and the first would hide the rest.
	Promise int
	// Beat has the nodes keep the beat that a heavier load would give them; see replica.Config.AlwaysBeat.
	Beat bool
	// SnapshotFiles has nodes at feature level 6 send a snapshot's file as it lies, as the server does. The seeds
	// that other tests name were drawn with the packed transfer of the earlier levels.
	SnapshotFiles bool
}

// Run plays the run of one seed. It returns how often each event happened, and
// the first broken promise.
func Run(seed uint64, options Options) (counts map[string]uint64, err error) {
	return run(seed, levelSwitch{}, options)
}

// run leaves it to the seed whether the level rises, if upgrades is zero.
func run(seed uint64, upgrades levelSwitch, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	return runShape(random, drawShape(random, upgrades), options)
}

func drawShape(random *rand.Rand, upgrades levelSwitch) shape {
	drawn := shape{
		nodes:              []int{3, 3, 3, 4, 5}[random.IntN(5)],
		layout:             fsm.Layout{TorrentShards: 1 + random.IntN(3), MemberShards: 1 + random.IntN(2)},
		snapshotAfterBytes: 2 << (10 + random.IntN(7)),
		deadAfter:          time.Duration(3+random.IntN(10)) * time.Second,
		upgrades:           upgrades,
	}
	if random.IntN(4) == 0 {
		drawn.upgrades = cmp.Or(upgrades, levelSwitch{model.Level1, model.LevelMax})
	}
	return drawn
}

func runShape(random *rand.Rand, drawn shape, options Options, extra ...fault) (counts map[string]uint64, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w := newWorld(random, drawn, options)
	return w.counts, w.direct(func(t *task) {
		t.startLoad()
		t.spawn((*task).noteSettled)
		t.spawn((*task).upgrade)
		if t.splitsUpTo > 0 {
			t.spawn((*task).splitNowAndThen)
		}
		t.injectFaults(faultPhase, extra)
		t.heal()
		t.conclude()
	})
}

// require fails the run unless a condition comes true in time.
func (t *task) require(what string, condition func() bool) {
	if !t.await(recoveryMax, condition) {
		t.fail(progress, "%s: still not so after %v\n%s", what, recoveryMax, t.describe())
		t.block()
	}
}

// describe gives one node's view of every group, and every node's of itself.
func (w *world) describe() string {
	var text strings.Builder
	var status replica.Status
	for _, n := range w.members() {
		if n.process != nil {
			status = n.process.host.Status()
			fmt.Fprintf(&text, "node %d: ready %t, whole %t, harmed %t\n", n.id, status.Ready, status.FullyReplicated, n == w.harmed)
		}
	}
	for _, group := range status.Groups {
		fmt.Fprintf(&text, "%s: leader %d, replicas %v\n", group.Name, group.Leader, group.Replicas)
	}
	return text.String()
}

// heal requires that the cluster becomes whole by itself. The operator vouches
// only in the one case that may need it: a machine has rebooted while another has lost its data,
// or with five replicas two others. Five also need it if two have rebooted beside one that never answers again.
// The operator writes a machine off only if it was destroyed while another voter was suspended.
func (t *task) heal() {
	t.note("heals")
	t.healNetwork()
	for _, n := range t.members() {
		n.start()
	}
	healedAt := t.now
	t.require("the cluster is whole", func() bool {
		switch {
		case t.now <= healedAt+newsDelay:
		case t.mayNeedVouch():
			t.vouchWhereAsked(anyGroup, append([]*node{t.harmed}, t.companions...)...)
		case t.harmed != nil && t.harmed.gone:
			t.vouchWhereAsked(twoVotersWait, t.harmed)
		}
		if t.now > healedAt+newsDelay && t.harmed != nil && t.harmed.gone {
			t.writeOffWhereAsked(t.harmed)
		}
		grown := t.upgraded() && t.layout.TorrentShards >= t.wantedShards
		return t.harmed == nil && t.whole() && grown
	})
}

func (w *world) mayNeedVouch() bool {
	if w.harmed == nil || w.intact {
		return false
	}
	return w.fewestVoters < roster.VotersMax || len(w.companions) > 0
}

func anyGroup(*replica.GroupStatus) bool { return true }

func unproven(r replica.MemberStatus) bool {
	return r.Trust == replica.Recovering || r.Trust == replica.BelowFloor
}

// twoVotersWait reports whether a group may have two old disks.
func twoVotersWait(g *replica.GroupStatus) bool {
	waiting := 0
	for _, r := range g.Replicas {
		if r.Voter && unproven(r) {
			waiting++
		}
	}
	return waiting >= 2
}

// vouchWhereAsked vouches for each sound node that has rebooted and whose own status asks for it,
// if it waits in a leaderless group that passes a test, and has lost its voter on a harmed one.
func (t *task) vouchWhereAsked(excused func(*replica.GroupStatus) bool, harmed ...*node) {
	lost := func(r replica.MemberStatus) bool {
		return slices.Contains(harmed, t.nodes[r.Node-1]) && r.Voter && r.Trust == replica.Missing
	}
	for _, n := range t.members() {
		status := n.process.host.Status()
		asks := slices.ContainsFunc(status.Nodes, func(s replica.NodeStatus) bool { return s.ID == n.id && s.NeedsVouch })
		waits := func(r replica.MemberStatus) bool { return r.Node == n.id && unproven(r) }
		stuck := slices.ContainsFunc(status.Groups, func(g replica.GroupStatus) bool {
			return g.Leader == 0 && slices.ContainsFunc(g.Replicas, lost) && slices.ContainsFunc(g.Replicas, waits) &&
				excused(&g)
		})
		if rebooted := !n.settled && !slices.Contains(harmed, n); rebooted && asks && stuck {
			t.note("vouches_needed")
			vouch(t, n)
		}
	}
}

// conclude stops the load, waits for every verdict, and checks the whole record.
func (t *task) conclude() {
	concluded := false
	defer func() { concluded = true }()
	t.after((memberCount+2)*recoveryMax, func() {
		if !concluded {
			t.fail(progress, "the final reads are still unanswered\n%s", t.describe())
		}
	})
	t.load.stopping = true
	t.require("every client is answered", func() bool { return t.load.running == 0 })
	var accounts [memberCount + 1]ledger.Account
	for member := model.MemberID(1); member <= memberCount; member++ {
		t.await(recoveryMax, func() bool {
			accounts[member] = ask(t, ledger.GetMember, t.layout.MemberGroup(member), member)
			return totalsOf(&accounts[member]) == t.checks.durability.acknowledged[member] && accounts[member].Judged >= accounts[member].Claimed
		})
		t.checks.durability.conclude(member, &accounts[member])
	}
	// Histories are read first, so that every window which they mention is on record.
	var histories [memberCount + 1]ledger.HistoryPage
	for member := model.MemberID(1); member <= memberCount; member++ {
		histories[member] = ask(t, ledger.History, t.layout.MemberGroup(member), ledger.HistoryRequest{Member: member})
		t.noteSteps(&histories[member])
	}
	for _, group := range t.layout.TorrentGroups() {
		t.checkWindows(group)
	}
	for member := model.MemberID(1); member <= memberCount; member++ {
		t.checks.replay.checkHistory(member, &histories[member], accounts[member].Claimed)
		for _, step := range histories[member].Steps {
			if step.Outcome.HasVerdict {
				t.checks.finality.checkVerdict(member, &step.Outcome.Verdict)
			}
		}
	}
	t.checks.finality.checkRefusals()
	t.compareReplicas()
}

func ask[M, Req, Resp any](t *task, op *fsm.Op[M, Req, Resp], group fsm.Group, request Req) (response Resp) {
	t.insist(func() (err error) {
		response, err = op.Call(t.anywhere(), group, &request)
		return err
	})
	return response
}

func (t *task) checkWindows(group fsm.Group) {
	fetch := func(request *torrent.RecordedRequest) (torrent.RecordedPage, error) {
		return ask(t, torrent.Recorded, group, *request), nil
	}
	for replayed, err := range window.Replay(torrent.RecordedRequest{}, fetch) {
		if err != nil {
			t.fail(replay, "%v", err)
			return
		}
		t.checks.finality.checkWindow(replayed.Inputs)
		t.checks.replay.checkWindow(replayed)
	}
}

// compareReplicas has every replica take snapshots, which the replay check
// compares wherever two were taken after the same entry, and likewise their archives.
func (t *task) compareReplicas() {
	for range 3 {
		for _, n := range t.members() {
			for _, group := range t.layout.Groups() {
				p := n.process
				p.enqueue(func() {
					p.host.Inspect(group, func(m fsm.StateMachine, _ fsm.Stamp) {
						m.Snapshot(nil)
						p.compareHistory(group)
					})
				})
			}
		}
		t.sleep(150 * time.Millisecond)
	}
}
