// Package canaries answers the calls to one witness machine's canaries, and reports the pieces that callers show.
//
// The machine keeps a pool of ports open, and offers them to the cluster. A member calls within moments of being told
// one, so a call for an unknown torrent waits while the machine asks the cluster. The machine never learns whose
// canary a port is. Sightings wait in memory, since losing one only leaves a download uncharged.
//
// # Limits
//
// Each limit is followed by what happens past it.
//
//   - 8,192 calls at once, 512 from one host: More are hung up on.
//   - 4,096 hosts that begin to use uTP within two minutes: The datagrams of more are dropped.
//   - 65,536 sightings that wait for the cluster: Those of further calls are dropped.
//   - 4 questions a second about unknown torrents, 32 at once: A call waits for up to nine seconds.
//   - Two intervals without a new piece, and at least ten minutes: The call ends.
package canaries

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// Machine is what a Pool needs of its witness machine.
type Machine struct {
	// Ask sends the cluster one request in JSON.
	Ask      func(ctx context.Context, method, path string, request, reply any) error
	NowMs    func() int64
	Interval func() time.Duration
	Throttle *wire.Throttle
}

// Listen opens a free port with open, and returns the endpoint that members see.
type Listen func(open func(netip.AddrPort) (*wire.Port, error)) (*wire.Port, netip.AddrPort, error)

// Pool is one machine's canaries. One goroutine calls Open, Close and Offer, and any may call the rest.
type Pool struct {
	machine   Machine
	torrents  torrents
	guests    guests
	ports     []*wire.Port
	endpoints []netip.AddrPort

	mu      sync.Mutex
	calls   map[*wire.Conn]Audit
	byHost  map[netip.Addr]int
	audited map[Audit]bool
	unsent  map[callID]model.Sighting
}

// New returns a pool without ports.
func New(machine Machine) *Pool {
	return &Pool{
		machine: machine, torrents: torrents{machine: machine, questions: rate.NewLimiter(questionsPerSec, questionsAtOnce), turn: make(chan struct{}, 1)},
		calls: map[*wire.Conn]Audit{}, byHost: map[netip.Addr]int{}, unsent: map[callID]model.Sighting{},
	}
}

// Open adds up to so many ports, whose calls end with ctx.
func (p *Pool) Open(ctx context.Context, listen Listen, count int) error {
	for range count {
		port, endpoint, err := listen(func(addr netip.AddrPort) (*wire.Port, error) { return wire.Listen(addr, p.hears, p.machine.Throttle) })
		if err != nil {
			return err
		}
		p.ports, p.endpoints = append(p.ports, port), append(p.endpoints, endpoint)
		port.ServeAny(ctx, func(yield func(wire.Identity) bool) {
			for torrent := range p.torrents.all(ctx) {
				if !yield(wire.Identity{Torrent: torrent, PeerID: canary.PeerID(torrent.InfoHash, endpoint), Listen: endpoint, Client: canary.ClientName}) {
					return
				}
			}
		}, func(conn *wire.Conn) { p.answer(ctx, conn) })
	}
	return nil
}

// Close frees the ports.
func (p *Pool) Close() {
	for _, port := range p.ports {
		port.Close()
	}
	p.ports, p.endpoints = nil, nil
}

// Offer tells the cluster which ports are open.
func (p *Pool) Offer(ctx context.Context) error {
	err := p.machine.Ask(ctx, http.MethodPut, "/v1/witness/canaries", model.CanaryPorts{Endpoints: p.endpoints}, new(struct{}))
	if len(p.ports) == 0 {
		return err
	}
	return errors.Join(err, p.torrents.renew(ctx))
}

// hears reports whether a host's uTP datagrams are read.
func (p *Pool) hears(addr netip.Addr) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	host := wire.HostOf(addr)
	return p.byHost[host] > 0 || p.guests.admit(host, time.Now())
}

const guestsMax, guestsKept = 4096, 2 * time.Minute

// guests bounds the memory that datagrams with forged senders can tie up.
type guests struct {
	hosts map[netip.Addr]bool
	since time.Time
}

func (g *guests) admit(host netip.Addr, now time.Time) bool {
	if now.Sub(g.since) > guestsKept {
		*g = guests{map[netip.Addr]bool{}, now}
	}
	if len(g.hosts) < guestsMax {
		g.hosts[host] = true
	}
	return g.hosts[host]
}
