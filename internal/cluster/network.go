package cluster

import (
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/link"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

const (
	// unreadBytesMax is how much may wait for the Host. Past it peers are not read.
	unreadBytesMax = 64 << 20
	// controlBytesMax bounds the records that open and end a stream.
	controlBytesMax = 1 << 20
)

// network implements replica.Network and link.Handler.
type network struct {
	*engine
	snapshots *snapshots
	unread    *semaphore.Weighted
}

func newNetwork(e *engine) *network {
	return &network{engine: e, snapshots: newSnapshots(e), unread: semaphore.NewWeighted(unreadBytesMax)}
}

func (n *network) Send(to roster.NodeID, frame []byte) { n.mesh.Send(uint64(to), frame) }

func (n *network) Jammed(to roster.NodeID, comingBytes int) bool {
	return n.mesh.Jammed(uint64(to), comingBytes)
}

// Meet keeps dialling the configured addresses too, as the roster's may be out of date.
func (n *network) Meet(plan *roster.Plan) {
	for _, id := range plan.Removed {
		n.mesh.Revoke(uint64(id))
	}
	for id, stores := range plan.Stores {
		n.mesh.Pin(uint64(id), stores.Current, stores.Former)
	}
	var addresses []string
	for _, node := range slices.Concat(plan.Nodes, n.node.config.Peers) {
		if node.ID != n.node.self.ID && !slices.Contains(plan.Removed, node.ID) {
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
	})
}

func (n *network) Down(peer link.Peer) { n.inbox.post(func() { n.host.PeerLost(idOf(peer)) }) }

// purpose says what a stream is for.
type purpose uint8

const (
	purposeSnapshot purpose = iota + 1 // take a snapshot and an archive
	purposeState                       // give the current state, for a backup
	purposeHistory                     // give the archive through an index, for a backup
)

// opening is the first record of a stream.
type opening struct {
	purpose purpose
	group   machine.Group
	index   uint64
	note    []byte
}

func (o *opening) Code(c *codec.Coder) {
	codec.Version(c, "stream", 1)
	codec.Uint(c, &o.purpose)
	codec.Uint(c, &o.group)
	codec.Uint(c, &o.index)
	codec.Bytes(c, &o.note)
}

func (e *engine) openStream(to roster.NodeID, o opening) (*link.Stream, error) {
	stream, err := e.mesh.Open(uint64(to))
	if err != nil {
		return nil, err
	}
	if err := disk.WriteRecord(stream, codec.Encode(&o)); err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}

// Serve reports a failure only by ending the stream early, which the other side
// cannot mistake for success.
func (n *network) Serve(peer link.Peer, stream *link.Stream) {
	var o opening
	err := readValue(stream, &o)
	switch {
	case err != nil:
		err = blameStream(err)
	case idOf(peer) == 0 || n.groups[o.group] == nil:
		err = errors.New("there is no such node or group")
	case o.purpose == purposeSnapshot:
		err = blameStream(n.snapshots.receive(idOf(peer), &o, stream))
	default:
		err = n.writePart(&o, stream)
	}
	if err != nil && n.ctx.Err() == nil {
		n.logger.Warn("a transfer failed", "peer", peer.Node, "group", o.group, "error", err)
	}
}

func readValue(r io.Reader, value codec.Value) error {
	record, err := disk.ReadRecord(r, nil, controlBytesMax)
	if err != nil {
		return err
	}
	return codec.Decode(record, value)
}
