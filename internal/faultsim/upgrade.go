package faultsim

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// levelSwitch takes a cluster from the feature level that it is founded at to a higher one.
type levelSwitch struct{ from, to model.Level }

func (s levelSwitch) planned() bool { return s != levelSwitch{} }

// upgrade has one node raise its level, at any moment among the faults. The others follow
// when they hear from it. It tries again, since that node may lose its disk first.
func (t *task) upgrade() {
	for t.sleep(t.between(0, faultPhase)); t.upgrades.planned(); t.sleep(5 * time.Second) {
		if p := pick(t.world, t.members()).process; p != nil {
			p.enqueue(p.raiseLevel)
		}
	}
}

func (p *process) raiseLevel() {
	if level := p.world.upgrades.to; p.store.Level() < level {
		p.world.note("levels_raised", p.id)
		p.world.must(p.store.RaiseLevel(level))
		p.host.SetLevel(level)
	}
}

// upgraded reports whether every node runs, and has the level that the run ends at.
func (w *world) upgraded() bool {
	return !w.upgrades.planned() || !slices.ContainsFunc(w.members(), func(n *node) bool {
		return n.process == nil || n.process.store.Level() < w.upgrades.to
	})
}

// switchRules takes the directory to the nodes' level, and then a shard to the directory's.
func (c caller) switchRules() error {
	policy, level := c.process.directory.Policy(), c.task.upgrades.to
	switch {
	case policy.Has(level):
		shards := slices.Concat(c.task.layout.TorrentGroups(), c.task.layout.MemberGroups())
		return pipeline.SetPolicy(c, pick(c.task.world, shards), &policy)
	case c.process.store.Level() >= level:
		c.task.counts["rules_switched"]++
		return directory.RaiseTo(level).Do(c, directory.Act{}, &codec.Empty{})
	}
	return nil
}
