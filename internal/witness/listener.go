package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// lookupTimeout bounds one search for the machine's addresses.
const lookupTimeout = 10 * time.Second

// listener is one witness: a name, a port in each family, and at most one session in each swarm.
type listener struct {
	name     string
	throttle *wire.Throttle

	mu       sync.Mutex
	ports    [families]listenerPort
	sessions map[model.InfoHash]*session
}

func newListener(name string, throttle *wire.Throttle) *listener {
	return &listener{name: name, throttle: throttle, sessions: map[model.InfoHash]*session{}}
}

// listenerPort is where a listener listens in one family. The zero value is nowhere.
type listenerPort struct {
	*wire.Port
	local  netip.Addr
	public netip.AddrPort
}

func (p *listener) port(f family) listenerPort {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ports[f]
}

// endpoint returns the one that members see, in the given family if the listener has that.
func (p *listener) endpoint(wanted family) netip.AddrPort {
	if port := p.port(wanted); port.Port != nil {
		return port.public
	}
	return p.port(1 - wanted).public
}

// move closes the listener's port in one family, and opens another unless to is zero.
func (p *listener) move(f family, to address) (err error) {
	if old := p.port(f); old.Port != nil {
		old.Close()
	}
	var port listenerPort
	if to.local.IsValid() {
		port.Port, port.public, err = to.listen(func(addr netip.AddrPort) (*wire.Port, error) { return wire.Listen(addr, p.expects, p.throttle) })
	}
	if port.Port == nil {
		port = listenerPort{}
	} else {
		port.local = to.local
		port.Serve(context.Background(), p.swarms, p.accept)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ports[f] = port
	return err
}

// accept hands an incoming connection to its session.
func (p *listener) accept(conn *wire.Conn) {
	p.mu.Lock()
	s := p.sessions[conn.Self.Torrent.InfoHash]
	p.mu.Unlock()
	if s == nil {
		conn.Close()
		return
	}
	s.accept(conn)
}

func (p *listener) openSessions() []*session {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.sessions))
}

// expects reports whether one of the listener's tasks has named an address, or admits it as a guest.
func (p *listener) expects(addr netip.Addr) bool {
	return slices.ContainsFunc(p.openSessions(), func(s *session) bool { return (s.knows(addr) || s.admitGuest(addr)) && s.hears(addr) })
}

// swarms hides a closed audit of feature level 1 from all but its member. An enemy who
// could ask would learn the draw, and could frame the member by downloading at just those
// times. A member that calls from elsewhere is refused too, and so has nothing to claim.
func (p *listener) swarms(caller netip.Addr) (swarms []wire.Identity) {
	for _, s := range p.openSessions() {
		if (s.task.Kind != model.AuditClosed || s.knows(caller)) && s.hears(caller) {
			swarms = append(swarms, s.identity(familyOf(caller)))
		}
	}
	return swarms
}

// host opens the listener to a session's connections, and returns what closes it again.
func (p *listener) host(s *session) (leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sessions[s.task.InfoHash] = s
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.sessions, s.task.InfoHash)
	}
}

// invite gives a task that lists model.Anywhere a listener of its own, whose port only its member is told, and returns
// what closes that. A witness's usual port will not do, since members of earlier tasks remember it.
func (m *Host) invite(e *task) (closePorts func()) {
	own := newListener(e.listener.name, &m.throttle)
	for f, at := range m.addresses.Load() {
		if e.Member == 0 || !at.local.IsValid() || !slices.Contains(e.Dial, model.Anywhere(at.local)) {
			continue
		}
		if err := own.move(family(f), at); err != nil {
			m.log.Warn("cannot open a port for an audit", "problem", err)
			continue
		}
		e.listener, e.invites = own, true
	}
	return func() {
		for f := range families {
			_ = own.move(f, address{}) // closing cannot fail
		}
	}
}

// locate finds the machine's addresses, and moves the listeners if those have changed.
func (m *Host) locate(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	before := *m.addresses.Load()
	found, err := m.config.findAddresses(ctx, before)
	if err != nil || found == before && before != (addresses{}) {
		return err
	}
	err = m.moveTo(found)
	public := m.addresses.Load().public()
	if len(public) == 0 {
		return cmp.Or(err, fmt.Errorf("listen: this machine does not have the address %s", m.config.Listen[0].Addr()))
	}
	first, last := m.config.ports()
	m.log.Info("witnesses are listening", "addresses", public, "first_port", first, "last_port", last, "count", len(m.listeners))
	if slices.ContainsFunc(public, netip.Addr.IsPrivate) {
		m.log.Warn("members outside this network cannot dial a private address; behind a NAT, forward the ports and use --advertise", "addresses", public)
	}
	return err
}

// moveTo gives up a family in which some post cannot listen.
func (m *Host) moveTo(to addresses) (failure error) {
	from := m.addresses.Load()
	for f := range families {
		if to[f] == from[f] {
			continue
		}
		if err := m.moveListeners(f, to[f]); err != nil {
			to[f] = address{}
			failure = errors.Join(failure, fmt.Errorf("listen: %w", err), m.moveListeners(f, to[f]))
		}
	}
	m.addresses.Store(&to)
	return failure
}

func (m *Host) moveListeners(f family, to address) error {
	for _, p := range m.listeners {
		if err := p.move(f, to); err != nil {
			return err
		}
	}
	return nil
}

// keepLocating follows changes of address until ctx ends.
func (m *Host) keepLocating(ctx context.Context) {
	for failing := false; sleep.For(ctx, max(m.pollEvery(), time.Second)); {
		err := m.locate(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			m.log.Warn("cannot follow this machine's addresses; trying on", "problem", err)
		}
		failing = err != nil
	}
}
