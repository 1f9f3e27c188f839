package simulate

import "slices"

// friends trade only with each other, in fours, on torrents that nobody else wants.
func friends(w *world) {
	const circleSize = 4
	for circle := range slices.Chunk(w.hardCases("friends", circleSize*w.percent(0.5)), circleSize) {
		for _, m := range circle {
			m.abstains, m.reachable = true, true
			m.refuses = func(_, remote *peer) bool { return !slices.Contains(circle, remote.member) }
		}
		w.repeat(4*hour, func() {
			s := w.release(anyOf(w, circle))
			for _, m := range circle {
				w.after(w.arrivalMs(), func() { w.snatch(m, s) })
			}
		})
	}
}

// blocklists refuse the hosting range that every witness is in.
func blocklists(w *world) {
	for _, m := range w.hardCases("blocklist", w.percent(3)) {
		m.refuses = witnesses
	}
}

// outsidePeers also run their torrents on another tracker.
func outsidePeers(w *world) {
	for _, m := range w.hardCases("outside-peers", w.percent(2)) {
		w.crossSeed(m)
	}
}

// blocklistsWithOutsidePeers have neither balanced books nor a witness's word.
func blocklistsWithOutsidePeers(w *world) {
	for _, m := range w.hardCases("blocklist-outside", w.percent(2)) {
		m.refuses = witnesses
		w.crossSeed(m)
	}
}

// crossSeed has strangers fetch from a member, mostly one to ten times a day, and feed it.
func (w *world) crossSeed(m *member) {
	w.repeat(w.around(8*hour, 0.8), func() {
		if len(m.peers) > 0 {
			w.leechUnannounced(anyOf(w, m.peers))
		}
	})
	m.joins = func(p *peer) {
		if !p.complete() && w.chance(0.5) {
			w.seedUnannounced(p, w.newHost())
		}
	}
}

// strangerMs is the longest that a stranger stays.
const strangerMs = 2 * hour

// leechUnannounced has a stranger download from one peer. It returns nil once the run is over.
func (w *world) leechUnannounced(p *peer) *peer {
	stranger := w.newHost()
	w.download(stranger, p.swarm, 0)
	visitor := stranger.peerIn(p.swarm)
	if visitor != nil {
		w.connect(visitor, p)
		w.after(strangerMs, func() { w.leave(visitor) })
	}
	return visitor
}

// seedUnannounced has a stranger with the whole torrent serve one peer.
func (w *world) seedUnannounced(p *peer, stranger *member) {
	w.seed(stranger, p.swarm, strangerMs)
	if visitor := stranger.peerIn(p.swarm); visitor != nil {
		w.connect(p, visitor)
	}
}

// webSeeds serve every leecher of a third of the releases over HTTP.
func webSeeds(w *world) {
	served := map[*swarm]bool{}
	w.onRelease = append(w.onRelease, func(s *swarm, _ int) { served[s] = w.chance(1.0 / 3) })
	w.onStart = append(w.onStart, func(p *peer) {
		if served[p.swarm] && p.truth.Member != 0 && !p.complete() {
			server := w.newHost()
			server.upBytesPerMs = 20 * bytesPerMsPerMbit
			w.seedUnannounced(p, server)
		}
	})
}

// framedSeeders each have an enemy who seeds the same old torrents. It downloads
// from them unannounced: now and then, and whenever a reply shows it a leecher.
func framedSeeders(w *world) {
	count := w.percent(1)
	victims, framers := w.hardCases("framed", count), w.hardCases("framer", count)
	for i, victim := range victims {
		framer := framers[i]
		victim.joins = func(p *peer) {
			if !w.fresh(p.swarm) {
				w.seed(framer, p.swarm, forever)
			}
		}
		framer.hears = func(p *peer) {
			target := victim.peerIn(p.swarm)
			if target != nil && target.complete() && (p.shownLeechers > 0 || w.chance(0.03)) {
				w.leechUnannounced(target)
			}
		}
	}
}
