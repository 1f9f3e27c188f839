package count

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// clientsMax bounds the clients that are told apart under one peer id, and endpointsMax
	// the endpoints that are remembered for each. Both are chosen, above what copies of
	// one session are likely to need.
	clientsMax, endpointsMax = 4, 4
	// refutationsMin is how many impossible announces rule out a single client. One could
	// be a request that came later than a grace.
	refutationsMin = 2
	// roundsEstablished is after how many intervals a second client would have been heard
	// too. It is derived: jitter makes one client's interval up to 1.22 times another's.
	roundsEstablished = 2
)

// split is the second reading of a peer id that is heard from several endpoints: as
// several clients, such as two copies of one session. The first reading, as one client
// that has moved or has several addresses, is the Record's counter.
//
// Both see every announce, and the lower of their totals is counted. So one of the
// two surpluses is zero, for each direction, until the first reading is refuted.
type split struct {
	clients []client
	// surplusOfOne and surplusOfMany are how far each reading is ahead of what was counted.
	surplusOfOne, surplusOfMany amounts
	refutations                 int64
	// unsure says that the second client appeared with higher counters than the first,
	// which has not been heard since.
	unsure bool
}

type client struct {
	counter
	endpoints [endpointsMax]uint32 // hashed, newest first
	port      uint16
	heardAtMs int64
	movedAtMs int64 // when the newest endpoint was first heard
}

func hashEndpoint(addr netip.AddrPort) uint32 {
	ip := addr.Addr().As16()
	h := model.Mix(binary.LittleEndian.Uint64(ip[:]) + uint64(addr.Port()))
	return max(1, uint32(model.Mix(h+binary.LittleEndian.Uint64(ip[8:]))))
}

func (c *client) hear(addr netip.AddrPort, nowMs int64) {
	endpoint := hashEndpoint(addr)
	c.port, c.heardAtMs = addr.Port(), nowMs
	if !slices.Contains(c.endpoints[:], endpoint) {
		copy(c.endpoints[1:], c.endpoints[:])
		c.endpoints[0], c.movedAtMs = endpoint, nowMs
	}
}

// moved compares addr with the known endpoints, for the fields of report.
func moved(addr netip.AddrPort, known []netip.AddrPort) (moved, elsewhere bool) {
	ip := addr.Addr().Unmap()
	for _, other := range known {
		if other.Addr().Is4() == ip.Is4() {
			moved = other.Addr() != ip || !portFits(other, addr)
			return moved, moved
		}
	}
	return len(known) > 0 && !portFits(known[0], addr), len(known) > 0
}

// portFits is true of any port if none was known, as for a peer that Gazelle's tables gave.
func portFits(known, addr netip.AddrPort) bool {
	return known.Port() == 0 || known.Port() == addr.Port()
}

// portsMax is chosen. That many other ports must be replayed between two announces of
// a client before its own is forgotten.
const portsMax = 16

// notePorts remembers the ports that x displaces, if it may be a replay from one that the
// client has left. Otherwise the client's next rise would seem to be a second client's.
func (r *Record) notePorts(x *report, read *reading, displaced []netip.AddrPort) {
	switch {
	case read.age == Newest && read.rise != amounts{}:
		r.ports = nil
	case x.moved && read.age != Stale && (x.seen || x.amounts == r.counter.marks):
		for _, endpoint := range displaced {
			r.ports = slices.DeleteFunc(r.ports, func(port uint16) bool { return port == endpoint.Port() })
			r.ports = append(r.ports[max(0, len(r.ports)-portsMax+1):], endpoint.Port())
		}
	}
}

// noteOrigin remembers the endpoints that x displaces without having the marks, since it may be an
// idle second client's. Otherwise a fork would give the marks to that client.
func (r *Record) noteOrigin(x *report, read *reading, displaced []netip.AddrPort) {
	switch {
	case r.split != nil || read.age == Newest:
		r.origin = nil
	case len(r.origin) == 0 && x.moved && read.age != Stale && x.amounts != r.counter.marks:
		for _, endpoint := range displaced {
			r.origin = append(r.origin, hashEndpoint(endpoint))
		}
	}
}

// observeEitherWay reads x as one client's and, if there is cause, as one of several.
func (r *Record) observeEitherWay(x *report, addr netip.AddrPort, at *Arrival) reading {
	if r.split != nil {
		r.prune(x, at)
	}
	if r.replaysOldKey(x) {
		read := r.counter.observe(x)
		if x.moved {
			read.age = Stale
		}
		return read
	}
	if r.split == nil && r.leavesOrigin(x, addr) {
		r.fork(x, addr, at)
	}
	one := r.counter.observe(x)
	s := r.split
	if s == nil || one.age != Repeated && x.seen && !s.knows(addr) && !r.counter.startsAfresh(x) {
		return one
	}
	r.counter.flags &^= disordered // a second client explains it as well
	self := s.clientOf(x, addr, at)
	self.hear(addr, x.nowMs)
	read := self.observe(x)
	s.unsure = s.unsure && self != &s.clients[0]
	if one.impossible && !read.impossible && s.refutations < refutationsMin && s.overlaps(self, x) {
		s.refutations++
	}
	agreed := (!x.seen || one.age != Stale) && s.agrees(self, x)
	if agreed {
		read.rise = amounts{} // the other client has counted it
	}
	s.surplusOfOne, s.surplusOfMany = s.surplusOfOne.plus(one.rise), s.surplusOfMany.plus(read.rise)
	read.novel = read.novel || one.novel
	read.rise = s.takeAgreed()
	switch {
	case !agreed:
	case one.age < Repeated && !one.impossible && s.refutations < refutationsMin:
		r.split = nil // x may be a straggler of one client, whose later bytes only that reading knows
	default:
		r.join(self, x)
	}
	return read
}

// leavesOrigin reports whether x comes from another endpoint than the marks did.
func (r *Record) leavesOrigin(x *report, addr netip.AddrPort) bool {
	if len(r.origin) == 0 {
		return x.moved
	}
	return !slices.Contains(r.origin, hashEndpoint(addr))
}

// asksAboutKey reports whether either reading will need to know if x's key was seen before.
func (r *Record) asksAboutKey(x *report) bool {
	return r.counter.asksAboutKey(x) ||
		r.split != nil && slices.ContainsFunc(r.split.clients, func(c client) bool { return c.asksAboutKey(x) })
}

// replaysOldKey reports whether x repeats an announce of a key that no client has any more.
// Its endpoint is of the past too.
func (r *Record) replaysOldKey(x *report) bool {
	return x.seen && x.keyKnown && r.counter.is(keyed) && !r.counter.owns(x.key) &&
		(r.split == nil || !slices.ContainsFunc(r.split.clients, func(c client) bool { return c.owns(x.key) }))
}

// join ends the second reading, which has come down to one client. The reading that was counted goes on.
func (r *Record) join(last *client, x *report) {
	if r.split.refutations >= refutationsMin || r.split.surplusOfOne != (amounts{}) && r.counter.marks != x.amounts {
		r.counter = last.counter
	}
	r.split = nil
}

// takeAgreed returns what both readings agree is not yet counted.
func (s *split) takeAgreed() amounts {
	if s.refutations >= refutationsMin {
		s.surplusOfOne = s.surplusOfMany
	}
	rise := s.surplusOfOne.lower(s.surplusOfMany)
	s.surplusOfOne, s.surplusOfMany = s.surplusOfOne.over(rise), s.surplusOfMany.over(rise)
	return rise
}

// overlaps reports whether self and another client have each been heard more than a grace
// after the other appeared. The stragglers of one client that has moved cannot do that.
func (s *split) overlaps(self *client, x *report) bool {
	for i := range s.clients {
		if other := &s.clients[i]; other != self && x.nowMs-other.movedAtMs > x.graceMs && other.changedAtMs-self.movedAtMs > x.graceMs {
			return true
		}
	}
	return false
}

// agrees reports whether self has just reported the very counters of another client,
// as one client with two addresses does.
func (s *split) agrees(self *client, x *report) bool {
	for i := range s.clients {
		if other := &s.clients[i]; other != self && x.up > 0 && !x.below(self.marks) && x.amounts == other.marks && x.left == other.left {
			self.marks = x.amounts
			return true
		}
	}
	return false
}

// fork begins the second reading, if x may come from a second client.
func (r *Record) fork(x *report, addr netip.AddrPort, at *Arrival) {
	c := &r.counter
	var unsure bool
	switch {
	case c.startsAfresh(x):
		if c.flags&(stopped|armed) == stopped && x.left == c.left {
			return // it resumes at another address
		}
		if x.level3 && x.event == model.EventStopped && (x.down > 0 || c.marks == amounts{} && x.knownToReset) {
			return // it ends a run in which it has uploaded nothing; the known clients draw an id at each launch, so copies rarely share one
		}
	case x.seen || c.is(armed) && (c.is(stopped) || x.below(c.marks) && !c.owns(x.key)):
		return
	case x.below(c.marks) || x.down < c.marks.down && x.left > c.left || x.amounts == c.marks && x.left != c.left:
		unsure = x.level3 && c.is(armed) // it may have moved since it resumed
	case x.level3 && !r.midRun && slices.ContainsFunc(at.Endpoints, func(e netip.AddrPort) bool { return e.Addr() == addr.Addr().Unmap() }):
		return // only its port has changed, as when a gateway maps it anew
	default:
		// A client that moves either says started or keeps its port. A second client that is
		// first heard in mid-run keeps the port too, but comes within an interval of the first.
		samePort := slices.Contains(r.ports, addr.Port()) ||
			slices.ContainsFunc(at.Endpoints, func(e netip.AddrPort) bool { return portFits(e, addr) })
		unsure = x.event != model.EventStarted && x.event != model.EventStopped && x.amounts != c.marks &&
			(!samePort || r.midRun && r.rounds < roundsEstablished)
		if !unsure {
			return
		}
	}
	first, second := client{counter: *c}, client{counter: newCounter(x)}
	if c.is(stopped) {
		second.followOn(c, x) // the stragglers of that run may come to either
	}
	for _, endpoint := range at.Endpoints {
		first.hear(endpoint, x.nowMs-at.SinceMs)
	}
	if len(r.origin) > 0 {
		first.endpoints = [endpointsMax]uint32{}
		copy(first.endpoints[:], r.origin)
	}
	second.hear(addr, x.nowMs)
	r.split = &split{clients: []client{first, second}, unsure: unsure}
}

// prune drops the clients that are gone, and the second reading with the last but one.
func (r *Record) prune(x *report, at *Arrival) {
	s := r.split
	if s.unsure && x.nowMs-s.clients[0].heardAtMs > at.Policy.DueAfterMs() {
		// The first client has missed its turn, so it has moved. Its bytes count with x's.
		r.counter.marks = r.counter.marks.over(s.surplusOfOne)
		r.split = nil
		return
	}
	if stalest := s.stalest(); len(s.clients) > 1 && s.clients[stalest].heardAtMs < at.HorizonAtMs {
		s.clients = slices.Delete(s.clients, stalest, stalest+1)
	}
	for i := range s.clients {
		s.clients[i].forget(x, at.HorizonAtMs)
	}
	if len(s.clients) == 1 {
		r.join(&s.clients[0], x)
	}
}

func (s *split) knows(addr netip.AddrPort) bool {
	endpoint := hashEndpoint(addr)
	return slices.ContainsFunc(s.clients, func(c client) bool { return slices.Contains(c.endpoints[:], endpoint) })
}

func (s *split) stalest() (stalest int) {
	for i := range s.clients {
		if s.clients[i].heardAtMs < s.clients[stalest].heardAtMs {
			stalest = i
		}
	}
	return stalest
}

// fits reports whether c may have sent x.
func (c *client) fits(x *report) bool {
	if c.startsAfresh(x) {
		return c.is(stopped) || c.marks == amounts{}
	}
	return !x.below(c.marks) || c.is(armed) || c.mayStraggle(x)
}

// distance orders the clients that may have sent x from addr, the likeliest first.
func (c *client) distance(x *report, addr netip.AddrPort, at *Arrival) []int64 {
	var otherKey, silent, otherPort, otherRun int64
	if !c.owns(x.key) {
		otherKey = 1
	}
	if x.nowMs-c.heardAtMs > max(at.SinceMs, at.Policy.DueAfterMs()) {
		silent = 1
	}
	if c.port != addr.Port() {
		otherPort = 1
	}
	if x.below(c.marks) || c.is(stopped) || x.wanted() != c.wanted {
		otherRun = 1
	}
	return []int64{otherKey, silent, otherPort, otherRun, x.over(c.marks).volume()}
}

// movedBack reports whether x, from an endpoint of c, is rather of a client that has resumed
// elsewhere and returned. c has missed its turn and cannot have sent x, and x goes on with the other's run.
func (s *split) movedBack(c *client, x *report, at *Arrival) bool {
	if x.seen || c.fits(x) || c.startsAfresh(x) || x.nowMs-c.changedAtMs <= at.Policy.DueAfterMs() {
		return false
	}
	return slices.ContainsFunc(s.clients, func(other client) bool {
		return other.changedAtMs > c.changedAtMs && other.owns(x.key) && !other.is(stopped) && !x.below(other.marks)
	})
}

// clientOf returns the client that x is taken to come from. An unknown endpoint goes to
// the client whose marks it follows most closely, or else to a new one.
func (s *split) clientOf(x *report, addr netip.AddrPort, at *Arrival) *client {
	var best *client
	endpoint := hashEndpoint(addr)
	for i := range s.clients {
		c := &s.clients[i]
		if slices.Contains(c.endpoints[:], endpoint) {
			if !x.level3 || !s.movedBack(c, x, at) {
				return c
			}
			s.clients, s.unsure = slices.Delete(s.clients, i, i+1), false
			return s.clientOf(x, addr, at)
		}
		if c.fits(x) && (best == nil || slices.Compare(c.distance(x, addr, at), best.distance(x, addr, at)) < 0) {
			best = c
		}
	}
	switch {
	case best != nil:
		return best
	case len(s.clients) < clientsMax:
		s.clients = append(s.clients, client{})
		best = &s.clients[len(s.clients)-1]
	default:
		best = &s.clients[s.stalest()]
	}
	*best = client{counter: newCounter(x)}
	return best
}
