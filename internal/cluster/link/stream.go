package link

import (
	"context"
	"fmt"
	"time"
)

// streamIdleMax ends a stream on which a read or a write makes no progress.
const streamIdleMax = 30 * time.Second

// Open returns a connection of its own to a linked node, whose Handler serves
// it. A bulk transfer there does not queue behind messages, nor they behind it.
// It breaks when the link to that node does.
func (m *Mesh) Open(node uint64) (*Stream, error) {
	p := m.pipe(node)
	if p == nil {
		return nil, fmt.Errorf("node %d is not linked", node)
	}
	m.mu.Lock()
	listed := m.claimsOf(node).address
	m.mu.Unlock()
	stream, err := m.openAt(p.peer.Address, p.peer)
	if err != nil && listed != "" && listed != p.peer.Address {
		// A node that has moved may still name its old address.
		return m.openAt(listed, p.peer)
	}
	return stream, err
}

func (m *Mesh) openAt(address string, peer Peer) (*Stream, error) {
	c, err := m.dial(m.ctx, address, purposeStream)
	if err != nil {
		return nil, err
	}
	if c.peer != peer {
		c.close()
		return nil, fmt.Errorf("%s is no longer the same store of node %d", address, peer.Node)
	}
	return m.newStream(c), nil
}

// Stream is a connection for one bulk transfer. CloseWrite ends what it sends.
type Stream struct {
	*connection
	cancel context.CancelFunc
}

func (m *Mesh) newStream(c *connection) *Stream {
	ctx, cancel := context.WithCancel(m.ctx)
	var unlinked <-chan struct{}
	if p := m.pipe(c.peer.Node); p != nil {
		unlinked = p.finished
	}
	go func() {
		select {
		case <-ctx.Done():
		case <-unlinked:
		}
		c.close()
	}()
	return &Stream{connection: c, cancel: cancel}
}

func (s *Stream) Read(p []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(streamIdleMax)); err != nil {
		return 0, err
	}
	return s.connection.Read(p)
}

func (s *Stream) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if err = s.SetWriteDeadline(time.Now().Add(streamIdleMax)); err == nil {
			var n int
			n, err = s.connection.Write(p[written:min(len(p), written+socketBufferSize)])
			written += n
		}
	}
	return written, err
}

// Close breaks the connection at once.
func (s *Stream) Close() error {
	s.cancel()
	return nil
}
