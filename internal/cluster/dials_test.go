package cluster

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// awaitUndialled waits until every node's status names a node as one that the two others cannot dial.
func (r *rig) awaitUndialled(node int) {
	r.t.Helper()
	for i := range 3 {
		r.await("the node to be named", func() bool { return len(r.statusOn(i).Nodes[node].UndialledBy) == 2 })
		if r.statusOn(i).FullyReplicated {
			r.t.Errorf("node %d calls the cluster fully replicated", i+1)
		}
	}
}

func TestANodeThatNobodyCanDialIsNeverCalledFullyReplicated(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		var open atomic.Bool
		for i := range r.configs {
			r.configs[i].dial = func(ctx context.Context, address string) (net.Conn, error) {
				if address == r.configs[2].Peers[0].Addr && !open.Load() {
					<-ctx.Done() // as behind a firewall
					return nil, syscall.ETIMEDOUT
				}
				return r.base.dial(ctx, address)
			}
		}
		r.foundAlone()
		for i := 1; i < 3; i++ {
			r.start(i)
			r.admit(i)
		}
		for range 200 {
			if time.Sleep(100 * time.Millisecond); len(r.statusOn(0).Nodes) == 3 && r.statusOn(0).FullyReplicated {
				t.Fatal("the cluster is called fully replicated")
			}
		}
		r.awaitUndialled(0)
		open.Store(true)
		r.awaitWhole()
		open.Store(false)
		r.awaitUndialled(0)
	})
}

func TestNodesAtEachOthersAddressesAreNamedUntilThoseAreCorrected(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		right := slices.Clone(r.configs[0].Peers)
		r.changeRoster(roster.Add, roster.Node{ID: 2, Addr: right[2].Addr})
		r.changeRoster(roster.Add, roster.Node{ID: 3, Addr: right[1].Addr})
		for i := 1; i < 3; i++ {
			if r.awaitUndialled(i); r.statusOn(0).Nodes[i].OwnAddr != right[i].Addr {
				t.Errorf("the status has %+v", r.statusOn(0).Nodes[i])
			}
			r.changeRoster(roster.Add, right[i])
		}
		r.awaitWhole()
	})
}
