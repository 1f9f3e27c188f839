package cluster

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A disk that never answers shows what waits for it without timing anything.
func TestNodeWithAStuckDiskServesAndKeepsItsDirectoryCurrent(t *testing.T) {
	r, freed := newRig(t), make(chan struct{})
	var stuck [3]atomic.Bool
	for i := range r.configs {
		r.configs[i].SnapshotAfterBytes = 0
		r.configs[i].files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if stuck[i].Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				<-freed
			}
			return nil
		}))
	}
	r.found()
	defer close(freed)
	slow := -1
	r.await("the directory's leader", func() bool {
		slow = slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { return r.node(i).Leads(fsm.Directory) })
		return slow >= 0
	})
	stuck[slow].Store(true)

	node, next, ledNothing := r.node(slow), numbered{number: 1}, 0
	r.await("writes and barriers after the handover", func() bool {
		if _, err := add.Call(node, fsm.Directory, &next); err != nil || node.Barrier(fsm.Directory) != nil {
			return false
		}
		next.number++
		if !slices.ContainsFunc(testLayout.Groups(), node.Leads) {
			ledNothing++
		}
		return ledNothing == 20
	})
	if got := r.auditReplica(slow, 0); got != next.number-1 {
		t.Errorf("the stuck node has %d commands, and %d were acknowledged", got, next.number-1)
	}
}
