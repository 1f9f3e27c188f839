package swarm

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	peerIDPrefix = "-LS0001-"
	// A peer keeps up to dialsMax connections of its own making, and refuses any
	// beyond linksMax. Both are low so that thousands of peers fit one process's
	// file descriptors.
	dialsMax, linksMax = 4, 16
	uploadSlots        = 4
)

// peer is one member on one torrent: its pieces, its connections and its counters.
type peer struct {
	engine  *lightEngine
	content *Content
	self    wire.Identity
	needs   *wire.Needs
	// slots holds a token for each unchoked connection, and queued counts those
	// that wait for one.
	slots  chan struct{}
	queued atomic.Int32

	sent, toWitnesses, received atomic.Int64
	announced                   atomic.Bool

	// alive ends when the peer leaves.
	alive context.Context
	talks sync.WaitGroup

	mu sync.Mutex
	// gained lists the pieces that it has downloaded, in order.
	gained     []uint
	have       *bitset.BitSet
	leftBytes  int64
	links      map[model.PeerID]*link
	dialled    map[netip.AddrPort]bool
	candidates []netip.AddrPort
}

func newPeer(alive context.Context, e *lightEngine, visit Visit) *peer {
	torrent := visit.Content.Torrent()
	p := &peer{
		engine: e, content: visit.Content, alive: alive, slots: make(chan struct{}, uploadSlots),
		self: wire.Identity{Torrent: torrent, PeerID: model.PeerID([]byte(peerIDPrefix + rand.Text())), Listen: e.port.Addr()},
		have: bitset.New(torrent.Pieces()), leftBytes: torrent.Size,
		links: map[model.PeerID]*link{}, dialled: map[netip.AddrPort]bool{},
	}
	if visit.Seeding {
		p.have, p.leftBytes = p.have.Complement(), 0
	}
	// Half-fetched pieces that are given up use quota too, so it must not bind.
	p.needs = wire.NewNeeds(torrent, model.Scale(p.leftBytes, 1000, 1), binary.BigEndian.Uint64(p.self.PeerID[len(peerIDPrefix):]))
	return p
}

func (p *peer) identity() wire.Identity { return p.self }

func (p *peer) completed() <-chan struct{} { return p.needs.Done() }

func (p *peer) counters() counters {
	_, left := p.progress(0)
	// In this order, the part never exceeds the whole.
	return counters{toWitnesses: p.toWitnesses.Load(), sent: p.sent.Load(), received: p.received.Load(), left: left}
}

// Payload implements wire.Observer.
func (p *peer) Payload(bytes int) { p.received.Add(int64(bytes)) }

// Piece implements wire.Observer.
func (p *peer) Piece(index uint, verified bool) {
	if !verified {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.have.Set(index)
	p.gained = append(p.gained, index)
	p.leftBytes -= p.self.Torrent.PieceBytes(index)
	for _, l := range p.links {
		select {
		case l.news <- struct{}{}:
		default:
		}
	}
}

// progress returns the pieces gained after the first so many, and what is left.
func (p *peer) progress(known int) (gained []uint, leftBytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gained[known:], p.leftBytes
}

func (p *peer) holds(piece uint) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.have.Test(piece)
}

// meet replaces the endpoints to try, and dials the first few.
func (p *peer) meet(addrs []netip.AddrPort) {
	p.announced.Store(true)
	if p.engine.fakes {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.candidates = addrs
	p.dialMore()
}

// limit lets a ghost leecher meet its whole list, as a stock client does. With fewer dials it would often finish before it called its canaries.
func (p *peer) limit(usual int) int {
	if p.engine.hidesProgress {
		return 2 * numWant
	}
	return usual
}

// dialMore is called with mu held.
func (p *peer) dialMore() {
	for len(p.dialled) < p.limit(dialsMax) && len(p.candidates) > 0 && p.alive.Err() == nil {
		addr := p.candidates[0]
		p.candidates = p.candidates[1:]
		if p.dialled[addr] || p.linkedTo(addr) {
			continue
		}
		p.dialled[addr] = true
		go func() {
			if conn, err := wire.Dial(p.alive, p.self, addr); err == nil {
				p.connect(conn, true)
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.dialled, addr)
			if p.leftBytes > 0 { // a seeder waits for its next list
				p.dialMore()
			}
		}()
	}
}

func (p *peer) linkedTo(addr netip.AddrPort) bool {
	for _, l := range p.links {
		if l.conn.Remote() == addr {
			return true
		}
	}
	return false
}

// connect runs a connection to its end, if the peer wants it.
func (p *peer) connect(conn *wire.Conn, dialled bool) {
	defer conn.Close()
	// Cheats and blocklists are assumed to know every witness.
	l := &link{peer: p, conn: conn, dialled: dialled, news: make(chan struct{}, 1), witness: bytes.HasPrefix(conn.PeerID[:], []byte(witness.PeerIDPrefix))}
	p.mu.Lock()
	if p.alive.Err() != nil || len(p.links) >= p.limit(linksMax) || p.links[conn.PeerID] != nil || l.witness && p.engine.blocksWitnesses {
		p.mu.Unlock()
		return
	}
	p.links[conn.PeerID] = l
	p.talks.Add(1)
	l.told = len(p.gained)
	messages := conn.Open(p.have)
	p.mu.Unlock()

	defer p.talks.Done()
	defer context.AfterFunc(p.alive, conn.Close)()
	l.run(messages)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.links, conn.PeerID)
}

func (p *peer) drain() {
	p.mu.Lock() // no connection is admitted after this
	p.candidates = nil
	p.mu.Unlock()
	p.talks.Wait()
}
