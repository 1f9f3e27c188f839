package cluster

import (
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/cluster/link"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// unreadBytesMax is how much may wait for the Host. Past it peers are not read.
	unreadBytesMax = 64 << 20
)

// network implements replica.Network and link.Handler.
type network struct {
	*engine
	snapshots *snapshots
	unread    *semaphore.Weighted
	// removed lists the nodes that the mesh refuses. The store keeps it, since a node links before it has loaded its roster.
	removed []uint64
	// addresses has every place at which a node is known to have been. The store keeps them, since a
	// replica of the roster that is in doubt applies nothing until its peers are reached.
	addresses []roster.Node
	// later is what was noted outside the store at the start.
	later     laterPeers
	hasRoster atomic.Bool
}

// newNetwork also makes the engine's mesh.
func newNetwork(e *engine) *network {
	known := e.store.Membership()
	n := &network{engine: e, snapshots: newSnapshots(e), unread: semaphore.NewWeighted(unreadBytesMax), removed: known.Removed}
	n.recallRemoved()
	n.later = n.recallLaterPeers()
	e.mesh = link.New(link.Config{
		Identity: e.node.config.Identity, Store: e.store.ID, Genesis: e.node.dir.Owner.Genesis,
		Origin:  link.Origin{Founding: e.store.Origin, Draws: known.Draws},
		Learned: func(origin link.Origin) { e.noteWrite(e.store.NoteOrigin(origin.Founding, origin.Draws)) },
		Address: e.node.self.Addr, Level: e.store.Level(), Overtaken: e.raiseLevel, Handler: n, Logger: e.logger,
		Referees: e.referees(), Dial: e.node.config.dial,
	})
	for _, id := range n.removed {
		e.mesh.Revoke(id)
	}
	n.addresses = slices.Concat(e.node.config.Peers, n.later)
	for address, id := range known.Addresses {
		n.addresses = append(n.addresses, roster.Node{ID: idOf(link.Peer{Node: id}), Addr: address})
	}
	return n
}

// referees returns the configured nodes if the store has no roster.
func (e *engine) referees() (nodes []uint64) {
	if boot := &e.store.Boot; boot.Saved[fsm.Roster] != nil || boot.Shelved[fsm.Roster] != nil {
		return nil
	}
	for _, peer := range e.node.config.Peers {
		nodes = append(nodes, uint64(peer.ID))
	}
	return nodes
}

// recallRemoved adds the removed nodes that are noted outside the store, and notes there those that only the store has.
func (n *network) recallRemoved() {
	noted, err := removedDir(n.node.config.RemovedDir).list()
	if err != nil {
		n.logger.Error("cannot read which nodes were removed", "error", err)
	}
	for _, id := range n.removed {
		if !slices.Contains(noted, id) {
			n.noteRemoved(id)
		}
	}
	n.removed = slices.Compact(slices.Sorted(slices.Values(append(noted, n.removed...))))
}

func (n *network) noteRemoved(id uint64) {
	if err := removedDir(n.node.config.RemovedDir).add(id); err != nil {
		n.logger.Error("cannot note a removed node beside the credentials; make that folder writable and restart this node", "removed", id, "error", err)
	}
}

// noteWrite tells the engine if a write to the store has failed.
func (e *engine) noteWrite(err error) {
	if err != nil {
		e.writeFailed(err)
	}
}

func (n *network) Send(to roster.NodeID, frame []byte) { n.mesh.Send(uint64(to), frame) }

func (n *network) Congested(to roster.NodeID, comingBytes int) bool {
	return n.mesh.Congested(uint64(to), comingBytes)
}

func (n *network) Segments(to roster.NodeID) (sent, resent uint64) {
	return n.mesh.Segments(uint64(to))
}

// Meet keeps dialling the earlier addresses too, as the roster's may be out of date.
func (n *network) Meet(plan *roster.Plan) {
	for _, id := range plan.Removed {
		if !slices.Contains(n.removed, uint64(id)) {
			n.removed = append(n.removed, uint64(id))
			n.mesh.Revoke(uint64(id))
			n.tasks.Go(func() {
				n.noteRemoved(uint64(id))
				n.noteWrite(n.store.NoteRemoved(uint64(id)))
			})
		}
	}
	for _, node := range plan.Nodes {
		n.mesh.Pin(uint64(node.ID), node.Addr, plan.Stores[node.ID].Current, plan.Stores[node.ID].Former)
		if !hasAddress(n.addresses, node) {
			n.addresses = append(n.addresses, node)
			n.tasks.Go(func() { n.noteWrite(n.store.NoteAddress(uint64(node.ID), node.Addr)) })
		}
	}
	n.hasRoster.Store(len(plan.Nodes) > 0)
	var addresses []string
	for _, node := range n.addresses {
		if node.ID != n.node.self.ID && !slices.Contains(n.removed, uint64(node.ID)) {
			addresses = append(addresses, node.Addr)
		}
	}
	n.mesh.Connect(addresses)
}

// idOf returns zero, which is no node, for a number too large for the roster.
func idOf(peer link.Peer) roster.NodeID {
	if peer.Node > math.MaxUint16 {
		return 0
	}
	return roster.NodeID(peer.Node)
}

func (n *network) Receive(peer link.Peer, frames *link.Batch) {
	size := int64(min(frames.Bytes(), unreadBytesMax))
	if idOf(peer) == 0 || n.unread.Acquire(n.ctx, size) != nil {
		return
	}
	n.inbox.post(func() {
		for _, frame := range frames.Messages {
			if err := n.host.Receive(idOf(peer), frame); err != nil {
				n.node.metrics.badFrames.Inc()
				n.logger.Debug("dropped a frame", "peer", peer.Node, "error", err)
			}
		}
		frames.Release()
		n.unread.Release(size)
	}, false)
}

func (n *network) Down(peer link.Peer) { n.inbox.enqueue(func() { n.host.PeerLost(idOf(peer)) }) }
