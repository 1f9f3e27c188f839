package node

import (
	"context"
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/node/budget"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// keepBudget comes before the data directory is read, which makes much garbage.
func (n *node) keepBudget() (stop func()) {
	root, configured := os.DirFS("/"), uint64(n.settings.MemoryBudget)
	bytes := budget.Find(root, configured)
	if bytes < configured {
		n.logger.Warn("memory_budget is more than the machine or the cgroup allows, so a lower one holds", "budget_bytes", bytes)
	}
	keeper := budget.NewKeeper(root, bytes)
	if bytes == budget.None {
		bytes = 0
	}
	n.budgetBytes = int64(bytes)
	n.memory = func() replica.Memory {
		reading := keeper.Reading()
		return replica.Memory{MemoryNeededBytes: reading.NeededBytes, MemoryBudgetBytes: bytes, Admits: reading.Admits}
	}
	gauge := func(name, help string, value func() uint64) {
		n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) }))
	}
	gauge("lanternhold_memory_budget_bytes", "This node's memory budget, or 0 if it has none.", func() uint64 { return bytes })
	gauge("lanternhold_memory_needed_bytes", "What this node would hold without any garbage.", func() uint64 { return n.memory().MemoryNeededBytes })
	gauge("lanternhold_memory_admission", "0 while this node has room for new peers, 1 if only for known members, and 2 if only for known peers.",
		func() uint64 { return uint64(n.memory().Admits) })

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { keeper.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// shareMemory has a goroutine apart from the keeper's, since it waits for the cluster's loop.
func (n *node) shareMemory(ctx context.Context) {
	for was := model.AdmitEveryone; sleep.For(ctx, budget.LookEvery); {
		memory := n.memory()
		n.cluster.ShareMemory(memory)
		switch memory.Admits {
		case was:
		case model.AdmitEveryone:
			n.logger.Info("this node has memory for new peers again")
		default:
			n.logger.Warn("this node is near its memory budget, so its shards tell new peers to try again",
				"admits", memory.Admits, "needed_bytes", memory.MemoryNeededBytes, "budget_bytes", memory.MemoryBudgetBytes)
		}
		was = memory.Admits
	}
}
