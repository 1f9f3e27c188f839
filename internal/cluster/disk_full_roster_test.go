package cluster

import (
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// After a snapshot and a restart, no leader of the roster has the entries that follow those on the full disk. The directory's still have.
func TestANodeWithAFullDiskGoesOnFollowingTheRoster(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, files := newRig(t), newFillable(".log", syscall.ENOSPC)
		r.configs[0].files = files
		r.found().awaitPins()
		files.full.Store(true)
		setZone := func(node int, zone string) {
			changed := r.configs[0].Peers[node]
			changed.Zone = zone
			r.changeRoster(roster.Add, changed)
		}
		setZone(0, "a")
		time.Sleep(3 * time.Second)
		for i := 1; i < 3; i++ {
			taken, e := r.counter(i, "snapshots_taken"), r.node(i).engine.Load()
			e.inbox.enqueue(func() { e.host.SnapshotSoon(fsm.Roster) })
			r.await("a snapshot", func() bool { return r.counter(i, "snapshots_taken") > taken })
		}
		time.Sleep(time.Second)
		for i := 1; i < 3; i++ {
			r.kill(i)
			r.start(i)
		}
		setZone(1, "b")
		r.await("the full node to hear of the change", func() bool {
			status, err := r.node(0).Status()
			return err == nil && len(status.Nodes) == 3 && status.Nodes[1].Zone == "b"
		})
		r.crash(0)
	})
}
