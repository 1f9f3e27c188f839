package simulate

import "math"

// recorded returns a stage like the one on which real libtorrent clients were
// recorded, so that the model can be compared with them. Each client has one of
// the given numbers of slots.
func recorded(slots ...int) func(*world) {
	return func(w *world) {
		w.enrol()
		w.hire(witnessHostsMin)
		for _, m := range w.members {
			libtorrent := clients[0]
			libtorrent.slotsPerTorrent = anyOf(w, slots)
			libtorrent.slotsInAll = libtorrent.slotsPerTorrent
			m.client, m.reachable = &libtorrent, w.chance(0.8)
			m.upBytesPerMs, m.downBytesPerMs = 20*math.Pow(150, w.random.Float64()), 10_000
		}
		w.recordedSwarm(192<<20, 1, 130, 4*minute) // the flash crowd
		w.recordedSwarm(128<<20, 1, 19, 2*minute)
		w.recordedSwarm(144<<20, 1, 19, 2*minute)
		w.recordedSwarm(256<<20, 8, 32, 6*minute) // saturated seeders
	}
}

func (w *world) recordedSwarm(sizeBytes float64, seeders, leechers int, joiningMs int64) {
	s := w.newSwarm(sizeBytes, false)
	sources := w.recruit(seeders)
	for _, m := range sources {
		if seeders == 1 {
			m.reachable, m.upBytesPerMs = true, 800
		}
		w.seed(m, s, forever)
	}
	for _, m := range w.recruit(leechers) {
		w.after(w.between(0, joiningMs), func() { w.download(m, s, forever) })
		if w.chance(0.05) {
			w.after(joiningMs+w.between(0, 5*minute), func() { w.exit(m, vanishes, minute) })
		}
	}
	w.after(20*second, func() { w.watch(s) })
	if seeders > 1 {
		w.repeat(20*second, func() { w.probe(anyOf(w, sources).peerIn(s)) })
	}
}

// probe has a witness dial one seeder for a minute or so, and accept nobody else.
func (w *world) probe(seeder *peer) {
	v := anyOf(w, w.witnesses)
	if !seeder.reachable || len(v.host.peers) > 0 {
		return
	}
	if p := w.visit(v, seeder.swarm, w.nowMs+w.between(60*second, 90*second), seeder.swarm.Size, 0); p != nil {
		p.disconnect()
		w.connect(p, seeder)
	}
}
