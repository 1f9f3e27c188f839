package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	redialFirst = 20 * time.Millisecond
	redialMax   = 400 * time.Millisecond
	// handshakesMax bounds connections that have not yet shown a certificate.
	// Further ones are closed at once.
	handshakesMax = 256
)

// Peer is the authenticated far end of a connection.
type Peer struct {
	Node    uint64
	Store   uint64 // tells a node's disk from its earlier ones
	Address string // where it says that it listens
}

// Handler hears from peers. For one node, calls of Receive and Down never overlap.
type Handler interface {
	// Receive owns the batch. While it blocks, the peer is not read.
	Receive(peer Peer, batch *Batch)
	// Down follows the last Receive of a connection.
	Down(peer Peer)
	// Serve answers a peer's Open. The connection is closed when it returns.
	Serve(peer Peer, stream *Stream)
}

// Config describes the near end of all links.
type Config struct {
	Identity *pki.Identity
	Store    uint64
	Genesis  uint64 // a digest of the settings that all nodes must share
	Origin   Origin
	// Learned hears of more of the Origin, before any message of the peer that knew it. It should store that.
	Learned func(Origin)
	Address string
	// Referees is set only on a node without a roster, and lists the nodes that it knows of. See introduction.go.
	Referees []uint64
	// Level is the store's feature level, by default model.LevelMax.
	Level model.Level
	// Overtaken hears of a peer with a higher level that this build has. It should
	// raise the store's, and then the Mesh's.
	Overtaken func(model.Level)
	// Dial connects to an address, by default over TCP.
	Dial    func(ctx context.Context, address string) (net.Conn, error)
	Handler Handler
	Logger  *slog.Logger
}

// Mesh is a node's links. Its methods are safe for concurrent use.
type Mesh struct {
	config     Config
	tls        *tls.Config
	boot       uint64 // tells this Mesh from an earlier one of the same node
	dials      atomic.Uint64
	handshakes atomic.Int32
	ctx        context.Context
	stop       context.CancelFunc
	running    sync.WaitGroup

	originMu sync.Mutex // held while origin changes
	origin   atomic.Pointer[Origin]

	// Counters since the start.
	SentBytes, ReceivedBytes, Dropped atomic.Uint64

	pipes atomic.Pointer[map[uint64]*pipe] // replaced whole, under mu

	mu      sync.Mutex
	closed  bool
	dialers map[string]context.CancelFunc
	revoked map[uint64]bool
	claims  map[uint64]*claims
	level   model.Level
	// references is nil unless this node is a newcomer.
	references map[uint64]reference
	currentAt  time.Time
}

// New returns a Mesh with no links.
func New(config Config) *Mesh {
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	m := &Mesh{config: config, tls: config.Identity.TLS(), boot: rand.Uint64(), dialers: map[string]context.CancelFunc{}, revoked: map[uint64]bool{}}
	m.claims, m.level = map[uint64]*claims{}, cmp.Or(config.Level, model.LevelMax)
	if len(config.Referees) > 0 {
		m.references = map[uint64]reference{}
	}
	m.tls.VerifyConnection = m.refuseRevoked
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.pipes.Store(&map[uint64]*pipe{})
	m.origin.Store(&config.Origin)
	return m
}

// Close ends all links and streams, and waits for calls to the Handler.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.closed = true
	m.mu.Unlock()
	m.stop()
	m.running.Wait()
}

// Connect keeps links to the nodes at these addresses, in place of the last list.
func (m *Mesh) Connect(addresses []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	unwanted := maps.Clone(m.dialers)
	for _, address := range addresses {
		delete(unwanted, address)
		if m.dialers[address] == nil && address != m.config.Address && !m.closed {
			ctx, stop := context.WithCancel(m.ctx)
			m.dialers[address] = stop
			m.running.Go(func() { m.keepDialling(ctx, address) })
		}
	}
	for address, stop := range unwanted {
		stop()
		delete(m.dialers, address)
	}
}

// Revoke ends the link to a node, with its streams, and refuses its certificate from now on.
func (m *Mesh) Revoke(node uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.revoked[node] = true
	if p := m.pipe(node); p != nil {
		p.close()
	}
}

// Revoked reports whether Revoke was called for a node.
func (m *Mesh) Revoked(node uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.revoked[node]
}

func (m *Mesh) refuseRevoked(state tls.ConnectionState) error {
	node, err := pki.PeerNode(state)
	if m.Revoked(node) {
		return fmt.Errorf("node %d was removed from the cluster", node)
	}
	return err
}

func (m *Mesh) keepDialling(ctx context.Context, address string) {
	var node uint64 // who last answered there
	var complaint string
	for pause := redialFirst; ctx.Err() == nil && node != m.config.Identity.Node(); pause = min(2*pause, redialMax) {
		if p := m.pipe(node); p != nil {
			select {
			case <-p.finished:
			case <-ctx.Done():
			}
			if time.Since(p.began) > redialMax { // and so not one that the far end refused
				pause = redialFirst
			}
		} else if c, err := m.dial(ctx, address, purposeMessages); err == nil {
			node, complaint = c.peer.Node, ""
			m.adopt(c)
		} else if err.Error() != complaint && ctx.Err() == nil {
			complaint = err.Error()
			m.config.Logger.Info("cannot reach a node", "address", address, "error", err)
		}
		sleep.For(ctx, pause/2+rand.N(pause/2))
	}
}

// Accept takes over a connection from the node's listener, and returns at once.
func (m *Mesh) Accept(raw net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed || m.handshakes.Load() >= handshakesMax {
		_ = raw.Close()
		return
	}
	m.handshakes.Add(1)
	m.running.Go(func() {
		c, err := m.greet(m.ctx, raw, 0)
		m.handshakes.Add(-1)
		switch {
		case err != nil:
			m.config.Logger.Debug("refused a connection", "from", raw.RemoteAddr(), "error", err)
		case c.purpose == purposeMessages:
			m.adopt(c)
		case c.purpose == purposeProbe || m.displaced(c):
			c.close()
		default:
			stream := m.newStream(c)
			m.config.Handler.Serve(c.peer, stream)
			_ = stream.Close()
		}
	})
}

// displaced reports whether the link to c's node leads to another process, or there is none and c's store was replaced.
func (m *Mesh) displaced(c *connection) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.pipe(c.peer.Node); p != nil {
		return p.boot != c.boot
	}
	return m.claimsOf(c.peer.Node).replaced(c, m.isCurrent())
}

// adopt makes c the link to its peer, unless there is a better one.
func (m *Mesh) adopt(c *connection) {
	m.mu.Lock()
	defer m.mu.Unlock()
	node := c.peer.Node
	old := m.pipe(node)
	if m.closed || m.revoked[node] || node == m.config.Identity.Node() || c.level != m.level {
		c.close()
		return
	}
	known, rival := m.claimsOf(node), old == nil || old.boot != c.boot
	if !known.admits(c, old, m.isCurrent()) {
		if rival {
			known.noteRefusal(c, known.whyRefused(c))
		}
		c.close()
		return
	}
	if why := known.refusal; why.Foreign || why.Outdated || why.OtherSettings || why.Waiting || known.refusedBoot == c.boot {
		known.refusal, known.refusedUntil = Refusal{}, time.Time{} // it has been mended, or will be refused again
	}
	if rival && old != nil {
		known.displaced = old.boot
	}
	p := newPipe(m, c)
	m.setPipe(node, p)
	m.running.Go(func() {
		if old != nil {
			old.close()
			<-old.finished // nothing of an earlier process may follow the new one's messages
		}
		p.run()
		m.mu.Lock()
		if m.pipe(node) == p {
			m.setPipe(node, nil)
			known.unlinkedAt = time.Now()
		}
		m.mu.Unlock()
		close(p.finished)
	})
}

func (m *Mesh) pipe(node uint64) *pipe { return (*m.pipes.Load())[node] }

func (m *Mesh) setPipe(node uint64, p *pipe) {
	pipes := maps.Clone(*m.pipes.Load())
	pipes[node] = p
	if p == nil {
		delete(pipes, node)
	}
	m.pipes.Store(&pipes)
}

// Send queues a copy of message for the next Flush. It reports false, and drops
// the message, if the node is not connected or its queue is full.
func (m *Mesh) Send(node uint64, message []byte) bool {
	if p := m.pipe(node); p != nil && p.enqueue(message) {
		return true
	}
	m.Dropped.Add(1)
	return false
}

// Flush starts writing what is queued, and never waits for a peer.
func (m *Mesh) Flush() {
	for _, p := range *m.pipes.Load() {
		p.flush()
	}
}

// Segments returns how many TCP segments the link to a node has sent, and how many were repeats.
func (m *Mesh) Segments(node uint64) (sent, resent uint64) {
	p := m.pipe(node)
	if p == nil {
		return 0, 0
	}
	state := readTCP(p.socket.Conn)
	return state.segments, state.resent
}

// Connected returns how many nodes have a link.
func (m *Mesh) Connected() int { return len(*m.pipes.Load()) }
