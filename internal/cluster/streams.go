package cluster

import (
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/cluster/link"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// transferWith runs this node's side of a transfer that it opens.
func (e *engine) transferWith(to roster.NodeID, request transfer.Request, run func(*transfer.Conn) error) error {
	stream, err := e.mesh.Open(uint64(to))
	if err != nil {
		return err
	}
	defer stream.Close()
	conn, err := transfer.Open(stream, request.At(e.mesh.Level()))
	if err != nil {
		return err
	}
	return run(conn)
}

// Serve implements link.Handler.
func (n *network) Serve(peer link.Peer, stream *link.Stream) {
	err := transfer.Serve(stream, func(request *transfer.Request, conn *transfer.Conn) error {
		switch {
		case idOf(peer) == 0 || n.groups[request.Group] == nil:
			return errors.New("there is no such node or group")
		case request.Purpose == transfer.Snapshot || request.Purpose == transfer.SnapshotFile:
			return n.snapshots.receive(idOf(peer), request, conn)
		case !n.hasRoster.Load():
			return fmt.Errorf("%w: this node does not know yet which nodes were removed", fsm.ErrUnavailable)
		case request.Purpose == transfer.Question:
			return n.writeAnswer(request.Note, conn)
		case request.Purpose == transfer.Tails:
			return n.writeTails(request.Note, conn)
		}
		return n.writePart(request, conn)
	})
	if err != nil && n.ctx.Err() == nil {
		n.logger.Warn("a transfer failed", "peer", peer.Node, "error", err)
	}
}
