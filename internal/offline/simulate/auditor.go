package simulate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/audit"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// hostBytesPerSec is a witness host's budget: 1 Gbit/s.
const hostBytesPerSec = 125 * mB

// auditor is Lanternhold as the tracker, with its planner placing the witnesses.
// Whatever bears on a verdict goes through the trace, so a backtest of that trace
// ends where this engine does.
type auditor struct {
	world   *world
	engine  *backtest.Engine
	planner audit.Planner
	policy  model.Policy
	reply   model.AnnounceReply

	hosts                      int // how many are registered
	filed                      int // how many of world.swarms have had their file uploaded
	swarms                     map[model.InfoHash]*swarm
	plansAtMs, plansStormsAtMs int64
	revoked                    model.HostID
	// begun holds the sessions of the tasks that the latest poll listed.
	begun map[uint64]*peer
	// trials holds those that it listed, in order of first listing.
	trials []*trial
}

func newAuditor(w *world, engine *backtest.Engine) *auditor {
	draws := rand.New(rand.NewPCG(w.random.Uint64(), w.random.Uint64()))
	return &auditor{
		world: w, engine: engine, policy: model.DefaultPolicy(w.IntervalMs, w.IntervalMs),
		planner: audit.Planner{Caller: engine.Caller(), Layout: backtest.Layout, Random: draws},
		swarms:  map[model.InfoHash]*swarm{},
	}
}

func (a *auditor) answer(line *trace.Line) (model.AnnounceReply, error) {
	if s := a.swarms[cmp.Or(line.Announce.InfoHash, line.Witness.InfoHash)]; s != nil && s.deleted {
		return model.AnnounceReply{IntervalSec: a.world.IntervalMs / second}, nil // the engine takes no line of such a torrent
	}
	if line.Type != trace.TypeAnnounce {
		return model.AnnounceReply{}, a.engine.Feed(line)
	}
	err := a.engine.Announce(line, &a.reply)
	return a.reply, err
}

// plan lets the machines ask for tasks, and the planner run when it is due.
func (a *auditor) plan() error {
	w := a.world
	if err := a.engine.Advance(w.nowMs); err != nil {
		return err
	}
	if err := cmp.Or(a.uploadFiles(), a.offerHosts()); err != nil {
		return err
	}
	var err error
	switch {
	case w.nowMs >= a.plansAtMs:
		a.plansAtMs = w.nowMs + audit.PeriodMs(&a.policy) + w.plannerRestsMs
		err = cmp.Or(a.runPlanner(a.planner.Run), a.attendToCases())
	case w.nowMs >= a.plansStormsAtMs:
		err = a.runPlanner(a.planner.RunStorms)
	}
	if err != nil {
		return err
	}
	return a.fetchTasks()
}

func (a *auditor) runPlanner(run func(nowMs int64) ([]model.Assignment, error)) error {
	a.plansStormsAtMs = a.world.nowMs + audit.StormPeriodMs(&a.policy)
	assignments, err := run(a.world.nowMs)
	if err != nil {
		return fmt.Errorf("planner: %w", err)
	}
	for i := range assignments {
		a.noteAssignment(&assignments[i])
	}
	return nil
}

func (a *auditor) noteAssignment(assignment *model.Assignment) {
	w := a.world
	w.write(&trace.Line{Type: trace.TypeAssignment, AtMs: w.nowMs, Assignment: assignment})
	a.engine.ExpectAssignments() // its shard has this one already
	if assignment.Kind == model.AuditTrial {
		w.trials++
	}
}

// uploadFiles does what a site does, since witnesses go only where they can check pieces.
func (a *auditor) uploadFiles() error {
	for ; a.filed < len(a.world.swarms); a.filed++ {
		s := a.world.swarms[a.filed]
		a.swarms[s.InfoHash] = s
		file := directory.File{InfoHash: s.InfoHash, Size: s.Size, PieceLength: s.PieceLength, Privacy: directory.Private}
		if err := directory.PutFile.Do(a.engine.Caller(), directory.Act{}, &file); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) offerHosts() error {
	for crew := range slices.Chunk(a.world.witnesses, witnessesPerHost) {
		if crew[0].hostID == a.revoked {
			continue
		}
		beat := directory.Beat{Host: crew[0].hostID, Offer: model.Offer{BytesPerSec: hostBytesPerSec}}
		for _, v := range crew {
			beat.Offer.Witnesses = append(beat.Offer.Witnesses, model.Endpoint{Name: v.name, Addr: v.host.addr})
		}
		if int(beat.Host) > a.hosts {
			a.hosts++
			name := fmt.Sprintf("m%d", beat.Host)
			credential := directory.Credential{Name: name, Hash: sha256.Sum256([]byte(name))}
			if err := directory.AddHost.Do(a.engine.Caller(), directory.Act{}, &credential); err != nil {
				return err
			}
		}
		lease := directory.LeaseRequest{Beat: beat, Status: model.HostStatus{Process: "simulated", Level: model.LevelMax}}
		if _, err := directory.RenewLease.Call(a.engine.Caller(), fsm.Directory, &lease); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) fetchTasks() error {
	begun := make(map[uint64]*peer, len(a.begun))
	running := make(map[uint64]*trial, len(a.trials))
	listed := make(map[uint64]bool, len(a.trials))
	for _, t := range a.trials {
		running[t.task.ID], t.withdrawn = t, true
	}
	for crew := range slices.Chunk(a.world.witnesses, witnessesPerHost) {
		for _, group := range backtest.Layout.TorrentGroups() {
			tasks, err := torrent.Tasks.Call(a.engine.Caller(), group, &torrent.TasksRequest{Host: crew[0].hostID})
			if err != nil {
				return err
			}
			for i := range tasks {
				listed[tasks[i].ID] = true
				switch task := &tasks[i]; {
				case task.Kind != model.AuditTrial:
					begun[task.ID] = a.carryOut(witnessOf(crew, task), task)
				case running[task.ID] != nil:
					running[task.ID].withdrawn = task.HasEnded()
				default:
					a.beginTrial(witnessOf(crew, task), task)
				}
			}
		}
	}
	a.begun = begun
	a.trials = slices.DeleteFunc(a.trials, func(t *trial) bool {
		if t.withdrawn {
			a.world.endIfIdle(t)
		}
		return !listed[t.task.ID]
	})
	return nil
}

func witnessOf(crew []*witness, task *model.Task) *witness {
	return crew[slices.IndexFunc(crew, func(v *witness) bool { return v.name == task.Witness })]
}

func (a *auditor) beginTrial(v *witness, task *model.Task) {
	t := a.world.beginTrial(v, a.swarms[task.InfoHash], task)
	a.trials = append(a.trials, t)
	if t.withdrawn {
		return
	}
	for _, tell := range a.world.onTrial {
		tell(t)
	}
}

// carryOut begins a task if it is new, and dials its endpoints. It returns nil
// while the witness is still in that swarm on another task.
func (a *auditor) carryOut(v *witness, task *model.Task) *peer {
	w, p := a.world, a.begun[task.ID]
	if p == nil {
		p = w.visit(v, a.swarms[task.InfoHash], task.ToMs, task.TakeBytes, task.ID)
	}
	if p == nil {
		return nil
	}
	policy := a.engine.Directory().Policy()
	p.session.probe, p.session.draws = task.Kind == model.AuditProbe, policy.Follows(model.DrawnPieces)
	p.session.tellsOfStop = policy.Follows(model.ProofRecords)
	if task.IsTour() && p.session.toured == nil {
		p.session.toured, p.session.stoodIn = map[*peer]int64{}, map[*peer]int64{}
	}
	for _, addr := range task.Dial {
		w.dial(p, addr)
	}
	if a.begun[task.ID] == nil {
		for _, tell := range w.onTask {
			tell(p)
		}
	}
	return p
}
