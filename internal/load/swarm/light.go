package swarm

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// lightEngine moves bytes with the witness's own wire code.
type lightEngine struct {
	role
	reachable bool
	port      *wire.Port
	uplink    *rate.Limiter

	mu    sync.Mutex
	peers map[model.InfoHash]*peer
}

func newLightEngine(r role, reachable bool, addr netip.AddrPort, uplink *rate.Limiter) (*lightEngine, error) {
	port, err := listen(addr)
	if err != nil {
		return nil, err
	}
	e := &lightEngine{role: r, reachable: reachable, port: port, uplink: uplink, peers: map[model.InfoHash]*peer{}}
	port.Serve(context.Background(), e.swarms, func(conn *wire.Conn) {
		e.mu.Lock()
		p := e.peers[conn.Self.Torrent.InfoHash]
		e.mu.Unlock()
		p.connect(conn, false)
	})
	return e, nil
}

// listen takes calls by uTP too, as most clients do, since only trials by uTP convict.
func listen(addr netip.AddrPort) (port *wire.Port, err error) {
	const attempts = 5 // a port that the system picks for TCP may be taken for UDP
	for range attempts {
		if port, err = wire.Listen(addr, func(netip.Addr) bool { return true }, new(wire.Throttle)); err == nil || addr.Port() != 0 {
			break
		}
	}
	return port, err
}

func (e *lightEngine) close() { e.port.Close() }

// swarms is empty for an unreachable member. It still keeps its port, so that
// nobody else is found there, and hangs up on every caller.
func (e *lightEngine) swarms(netip.Addr) (swarms []wire.Identity) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, p := range e.peers {
		if e.reachable && p.announced.Load() && p.alive.Err() == nil {
			swarms = append(swarms, p.self)
		}
	}
	return swarms
}

func (e *lightEngine) join(alive context.Context, visit Visit) (transfer, error) {
	p := newPeer(alive, e, visit)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.peers[p.self.Torrent.InfoHash] = p
	if e.outsiders && visit.Seeding {
		go p.lureOutsiders()
	}
	return p, nil
}

// lureOutsiders has strangers fetch the torrent now and then, as peers from another
// tracker would. They never announce.
func (p *peer) lureOutsiders() {
	const gapMax = time.Minute
	for sleep.For(p.alive, rand.N(gapMax)) {
		alive, leave := context.WithTimeout(p.alive, gapMax)
		stranger := newPeer(alive, &lightEngine{port: p.engine.port, uplink: unlimited}, Visit{Content: p.content})
		stranger.meet([]netip.AddrPort{p.self.Listen})
		select {
		case <-stranger.completed():
		case <-alive.Done():
		}
		leave()
	}
}
