package faultsim

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// upgrade has one node raise its level, at any moment among the faults. The others follow
// when they hear from it. It tries again, since that node may lose its disk first.
func (t *task) upgrade() {
	for t.sleep(t.between(0, faultPhase)); t.upgrades; t.sleep(5 * time.Second) {
		if p := pick(t.world, t.members()).process; p != nil {
			p.enqueue(p.raiseLevel)
		}
	}
}

func (p *process) raiseLevel() {
	if p.store.Level() < model.LevelMax {
		p.world.note("levels_raised", p.id)
		p.world.must(p.store.RaiseLevel(model.LevelMax))
		p.host.SetLevel(model.LevelMax)
	}
}

// upgraded reports whether every node runs, and has the newest level.
func (w *world) upgraded() bool {
	return !w.upgrades || !slices.ContainsFunc(w.members(), func(n *node) bool {
		return n.process == nil || n.process.store.Level() < model.LevelMax
	})
}

// switchRules takes the directory to the nodes' level, and then a shard to the directory's.
func (c caller) switchRules() error {
	policy := c.process.directory.Policy()
	switch {
	case policy.Has(model.LevelMax):
		shards := slices.Concat(c.task.layout.TorrentGroups(), c.task.layout.MemberGroups())
		return pipeline.SetPolicy(c, pick(c.task.world, shards), &policy)
	case c.process.store.Level() >= model.LevelMax:
		c.task.counts["rules_switched"]++
		return directory.RaiseTo(model.LevelMax).Do(c, directory.Act{}, &codec.Empty{})
	}
	return nil
}
