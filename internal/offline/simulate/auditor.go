package simulate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/audit"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// machineBytesPerSec is a witness machine's budget: 1 Gbit/s.
const machineBytesPerSec = 125 * mB

// auditor is Lanternhold as the tracker, with its planner placing the witnesses.
// Whatever bears on a verdict goes through the trace, so a backtest of that trace
// ends where this engine does.
type auditor struct {
	world   *world
	engine  *backtest.Engine
	planner audit.Planner
	policy  model.Policy
	reply   model.AnnounceReply

	machines  int // how many are registered
	filed     int // how many of world.swarms have had their file uploaded
	swarms    map[model.InfoHash]*swarm
	plansAtMs int64
	// begun holds the stays of the errands that the latest poll listed.
	begun map[uint64]*peer
	// trials holds those that it listed, in order of first listing.
	trials   []*trial
	assigned bool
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
	if line.Type != trace.TypeAnnounce {
		return model.AnnounceReply{}, a.engine.Feed(line)
	}
	err := a.engine.Announce(line, &a.reply)
	return a.reply, err
}

// place lets the machines ask for errands, and the planner run when it is due.
func (a *auditor) place() error {
	w := a.world
	if err := a.engine.Advance(w.nowMs); err != nil {
		return err
	}
	if err := cmp.Or(a.uploadFiles(), a.offerMachines()); err != nil {
		return err
	}
	if w.nowMs >= a.plansAtMs {
		a.plansAtMs = w.nowMs + audit.PeriodMs(&a.policy)
		assignments, err := a.planner.Run(w.nowMs)
		if err != nil {
			return fmt.Errorf("planner: %w", err)
		}
		for i := range assignments {
			a.noteAssignment(&assignments[i])
		}
		if err := a.attendToCases(); err != nil {
			return err
		}
	}
	return a.fetchErrands()
}

func (a *auditor) noteAssignment(assignment *model.Assignment) {
	w := a.world
	line := trace.Line{Type: trace.TypeAssignment, AtMs: w.nowMs, Assignment: assignment}
	w.write(&line)
	if !a.assigned {
		// The shard has it already. The engine learns from it that this trace has assignments.
		a.assigned = true
		w.fail(a.engine.Feed(&line))
	}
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

func (a *auditor) offerMachines() error {
	for crew := range slices.Chunk(a.world.witnesses, witnessesPerMachine) {
		beat := directory.Beat{Machine: crew[0].machine, Offer: model.Offer{BytesPerSec: machineBytesPerSec}}
		for _, v := range crew {
			beat.Offer.Witnesses = append(beat.Offer.Witnesses, model.Post{Name: v.name, Addr: v.host.addr})
		}
		if int(beat.Machine) > a.machines {
			a.machines++
			name := fmt.Sprintf("m%d", beat.Machine)
			credential := directory.Credential{Name: name, Hash: sha256.Sum256([]byte(name))}
			if err := directory.AddMachine.Do(a.engine.Caller(), directory.Act{}, &credential); err != nil {
				return err
			}
		}
		lease := directory.LeaseRequest{Beat: beat, Status: model.HostStatus{Process: "simulated", Level: model.LevelMax}}
		if _, err := directory.RenewLease.Call(a.engine.Caller(), machine.Directory, &lease); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) fetchErrands() error {
	begun := make(map[uint64]*peer, len(a.begun))
	running := make(map[uint64]*trial, len(a.trials))
	for _, t := range a.trials {
		running[t.task.ID], t.withdrawn = t, true
	}
	for crew := range slices.Chunk(a.world.witnesses, witnessesPerMachine) {
		for _, group := range backtest.Layout.TorrentGroups() {
			errands, err := torrent.Errands.Call(a.engine.Caller(), group, &torrent.ErrandsRequest{Machine: crew[0].machine})
			if err != nil {
				return err
			}
			for i := range errands {
				switch errand := &errands[i]; {
				case errand.Kind != model.AuditTrial:
					begun[errand.ID] = a.carryOut(witnessOf(crew, errand), errand)
				case running[errand.ID] != nil:
					running[errand.ID].withdrawn = false
				default:
					a.beginTrial(witnessOf(crew, errand), errand)
				}
			}
		}
	}
	a.begun = begun
	a.trials = slices.DeleteFunc(a.trials, func(t *trial) bool {
		if t.withdrawn {
			a.world.endIfIdle(t)
		}
		return t.withdrawn
	})
	return nil
}

func witnessOf(crew []*witness, errand *model.Errand) *witness {
	return crew[slices.IndexFunc(crew, func(v *witness) bool { return v.name == errand.Witness })]
}

func (a *auditor) beginTrial(v *witness, errand *model.Errand) {
	t := a.world.beginTrial(v, a.swarms[errand.InfoHash], errand)
	a.trials = append(a.trials, t)
	for _, tell := range a.world.onTrial {
		tell(t)
	}
}

// carryOut begins an errand if it is new, and dials its endpoints. It returns nil
// while the witness is still in that swarm on another errand.
func (a *auditor) carryOut(v *witness, errand *model.Errand) *peer {
	w, p := a.world, a.begun[errand.ID]
	if p == nil {
		p = w.visit(v, a.swarms[errand.InfoHash], errand.ToMs, errand.TakeBytes, errand.ID)
	}
	if p == nil {
		return nil
	}
	p.stay.probe = errand.Kind == model.AuditProbe
	for _, addr := range errand.Dial {
		w.dial(p, addr)
	}
	if a.begun[errand.ID] == nil {
		for _, tell := range w.onErrand {
			tell(p)
		}
	}
	return p
}
