package simulate

import (
	"net/netip"
	"slices"
)

const (
	// linksWanted is how many connections a peer dials for, and linksMax how many it accepts.
	linksWanted = 50
	linksMax    = 100
	// inFlightBytes is what a sender has counted and a receiver never uses when a
	// transfer is cut short. Stock clients showed 70 to 100 kB.
	inFlightBytes = 80 * kB
	// rotationMs is how often an optimistic slot changes hands.
	rotationMs = 30 * second
	// turnMsMax ends the turn of a peer too slow to fetch its pieces.
	turnMsMax = 15 * minute
)

// link is one direction of a connection.
type link struct {
	from, to *peer
	back     *link
	position int // in from.links
	openedMs int64
	// quality is this path's weight when the sender's uplink is shared out.
	quality         float64
	lastBytes       int64 // sent in the latest step
	unchoked        bool
	closed          bool
	peerObservation *peerObservation // set when a witness receives
}

// dial connects a peer to whoever listens at an address, if both are willing.
func (w *world) dial(p *peer, addr netip.AddrPort) {
	if remote := p.swarm.listening[addr]; remote != nil {
		w.connect(p, remote)
	} else if t := w.trialPorts[addr]; t != nil {
		w.callTrial(t, p)
	} else if w.isCanary(addr) {
		w.callCanary(p, addr)
	}
}

func (w *world) connect(p, remote *peer) {
	switch {
	case p == remote, !p.running, !remote.running, w.firewalled && (p.session != nil || remote.session != nil),
		len(p.links) >= linksMax, len(remote.links) >= linksMax,
		p.complete() && remote.complete(), p.session != nil && remote.session != nil,
		p.refuses != nil && p.refuses(p, remote), remote.refuses != nil && remote.refuses(remote, p),
		p.tours() && p.wantedOnTour(remote) <= 0, remote.tours() && remote.wantedOnTour(p) <= 0,
		slices.ContainsFunc(p.links, func(l *link) bool { return l.to == remote }):
		return
	}
	defer w.rejoin(w.branch(p.key()+remote.key(), uint64(w.nowMs/hour)))
	pair := new([2]link)
	quality := w.around(1, 0.5)
	for i, ends := range [2][2]*peer{{p, remote}, {remote, p}} {
		from, to := ends[0], ends[1]
		pair[i] = link{from: from, to: to, back: &pair[1-i], position: len(from.links), openedMs: w.nowMs, quality: quality}
		from.links = append(from.links, &pair[i])
		if to.session != nil {
			w.sight(&pair[i], to == p)
		}
	}
}

func (l *link) close() {
	for _, half := range [2]*link{l, l.back} {
		p := half.from
		last := p.links[len(p.links)-1]
		p.links[half.position], last.position = last, half.position
		p.links = p.links[:len(p.links)-1]
		half.closed = true
		half.waste()
	}
}

// waste ends a transfer with bytes in flight. A witness drains its requests first.
func (l *link) waste() {
	if l.to.session == nil {
		// Few requests can be outstanding on a tiny torrent.
		l.from.run.real.uploaded += min(l.lastBytes, inFlightBytes, l.from.swarm.Size/(4*parts))
	}
	l.lastBytes = 0
}

// servable reports whether bytes would flow if the link had a slot.
func (l *link) servable() bool {
	return !l.closed && !l.to.probes() && l.to.wantsFrom(l.from) && (l.from.chokes == nil || !l.from.chokes(l.from, l.to))
}

// rechoke decides whom the peer serves in the coming step.
func (w *world) rechoke(p *peer) {
	defer w.rejoin(w.branch(p.run.key, uint64(w.nowMs)))
	c := p.client
	slots := max(1, min(c.slotsPerTorrent, c.slotsInAll/max(1, p.wasSending)))
	// Every client rewards the fastest while it downloads.
	takesTurns := c.turnMs > 0 && p.complete()
	var slowest *link
	if !takesTurns && len(p.unchoked) >= slots && w.nowMs >= p.rotatesAtMs {
		slowest, p.rotatesAtMs = p.slowest(), w.nowMs+rotationMs
	}
	p.unchoked = slices.DeleteFunc(p.unchoked, func(l *link) bool {
		if l == slowest || takesTurns && w.turnEnds(l) || !l.servable() {
			l.unchoked, l.lastBytes = false, 0
		}
		return !l.unchoked
	})
	if !p.complete() {
		// The slot that was just rotated is the optimistic one, and is left to chance.
		reserved := 0
		if slowest != nil {
			reserved = 1
		}
		w.unchoke(p, slots-reserved, func(l *link) bool { return l.back.lastBytes > 0 && l != slowest })
	}
	w.unchoke(p, slots, func(*link) bool { return true })
}

// unchoke fills slots with random peers that qualify.
func (w *world) unchoke(p *peer, slots int, qualifies func(*link) bool) {
	if len(p.unchoked) >= slots {
		return
	}
	first := w.random.IntN(len(p.links))
	for _, candidates := range [2][]*link{p.links[first:], p.links[:first]} {
		for _, l := range candidates {
			if !l.unchoked && qualifies(l) && l.servable() {
				l.unchoked = true
				p.unchoked = append(p.unchoked, l)
				if len(p.unchoked) >= slots {
					return
				}
			}
		}
	}
}

// turnEnds draws whether a slot changes hands in this step.
func (w *world) turnEnds(l *link) bool {
	c := l.from.client
	turnMs := max(c.turnMs, c.turnPieces*l.from.swarm.PieceLength*w.stepMs/max(1, l.lastBytes))
	return w.random.Int64N(min(turnMs, turnMsMax)) < w.stepMs
}

// slowest returns the slot that earns a leecher least, or on which a seeder sends least.
func (p *peer) slowest() *link {
	worth := func(l *link) int64 { return l.back.lastBytes }
	if p.complete() {
		worth = func(l *link) int64 { return l.lastBytes }
	}
	slowest := p.unchoked[0]
	for _, l := range p.unchoked[1:] {
		if worth(l) <= worth(slowest) {
			slowest = l
		}
	}
	return slowest
}
