package faultsim

import (
	"errors"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// runPipeline drives the shards that a process leads, with the server's steps.
// Now and then it also drives one that it does not, as a deposed leader would.
func (w *world) runPipeline(p *process) {
	if w.upgrades.planned() {
		p.everyRound(fsm.Directory, caller.switchRules)
	}
	for _, group := range p.host.Layout().TorrentGroups() {
		p.runTorrentPipeline(group)
	}
	for _, group := range w.layout.MemberGroups() {
		p.everyRound(group, func(c caller) error { return pipeline.Tend(c, w.layout, group) })
		p.runSequencer(group)
	}
}

func (p *process) runSequencer(group fsm.Group) {
	p.everyRound(group, func(c caller) error {
		if !p.ordersFindings() {
			return nil
		}
		return (&pipeline.Sequencer{Caller: repeater{c}, Layout: p.host.Layout, Shard: group, NoPermits: true}).Run(p.host.NowMs())
	})
}

func (p *process) ordersFindings() bool {
	return new(p.directory.Policy()).Follows(model.OrderedFindings)
}

func (p *process) everyRound(group fsm.Group, step func(caller) error) {
	w := p.world
	w.spawn(func(t *task) {
		for ; !p.dead; t.sleep(w.between(200*time.Millisecond, 800*time.Millisecond)) {
			if p.paused || !p.host.Leads(group) && !w.chance(5) {
				continue
			}
			if err := step(caller{t, p}); err != nil && !errors.Is(err, fsm.ErrUnavailable) {
				w.fail(progress, "the pipeline of %v: %v", group, err)
			}
		}
	})
}

func (p *process) runTorrentPipeline(group fsm.Group) {
	p.everyRound(group, func(c caller) error {
		work, err := torrent.Tick.Call(c, group, &torrent.TickRequest{})
		if err != nil || !work.Due && !work.Sealed {
			return err
		}
		return (&pipeline.Finalizer{Caller: repeater{c}, Layout: p.world.layout, Shard: group}).Run()
	})
	courier := pipeline.Courier{Shard: group}
	p.everyRound(group, func(c caller) error {
		if group == p.world.lateCourier {
			return nil
		}
		courier.Caller, courier.Enqueues = repeater{c}, p.ordersFindings()
		return courier.Drain()
	})
}

// repeater sends some commands twice, as a step does that is cut off before it
// hears the answer and is then run again.
type repeater struct{ caller }

func (r repeater) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if r.task.chance(5) {
		r.task.counts["steps_repeated"]++
		if _, err := r.caller.Propose(group, command); err != nil {
			return nil, err
		}
	}
	return r.caller.Propose(group, command)
}
