package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// ghostLeechers are a tenth of the members, and hide every download. They invent no upload, so their role is honest.
func ghostLeechers(w *world) {
	for _, m := range w.hardCases("ghost-zero", w.percent(10.0/3)) {
		m.edits = func(_ *peer, a *model.Announce) { a.Downloaded = 0 }
	}
	for _, m := range w.hardCases("ghost-frozen", w.percent(10.0/3)) {
		m.edits = freezingLeft()
	}
	for _, m := range w.hardCases("ghost-seeder", w.percent(10.0/3)) {
		m.edits = func(_ *peer, a *model.Announce) { hide(a, 0) }
	}
}

func hide(a *model.Announce, left int64) {
	if a.Downloaded, a.Left = 0, left; a.Event == model.EventCompleted {
		a.Event = model.EventNone
	}
}

func freezingLeft() func(*peer, *model.Announce) {
	lacked := map[*peer]int64{}
	return func(p *peer, a *model.Announce) {
		lacked[p] = max(lacked[p], a.Left)
		hide(a, lacked[p])
	}
}

// listTakers fetch one peer list, and say that they have stopped. Half then download at another address.
func listTakers(w *world) {
	for _, name := range []string{"ghost-stopped", "ghost-leaked"} {
		for _, m := range w.hardCases(name, w.percent(5)) {
			announced, listed := w.newHost().addr, map[*peer]bool{}
			m.chokes, m.addr6 = always, w.newHost().addr6
			m.edits = func(p *peer, a *model.Announce) {
				if hide(a, p.swarm.Size); listed[p] || p.complete() {
					a.Event = model.EventStopped
				}
				if listed[p] = true; name == "ghost-leaked" {
					a.Addr = announced
				}
			}
		}
	}
}

// otherSources are honest members whose pieces come from outside the swarm, and are missing from downloaded.
func otherSources(w *world) {
	for _, m := range w.hardCases("web-seeded", w.percent(5)) {
		m.refuses = func(p, remote *peer) bool { return !p.complete() && remote.truth.Member != 0 }
		m.edits = func(_ *peer, a *model.Announce) { a.Downloaded = 0 }
		m.joins = func(p *peer) {
			if !p.complete() {
				w.seedUnannounced(p, w.newHost())
			}
		}
	}
	for _, m := range w.hardCases("rechecks", w.percent(5)) {
		m.joins = func(p *peer) {
			w.after(w.between(second, 3*minute), func() {
				if p.running && !p.complete() {
					w.halt(p, signsOff)
					w.startSeeding(p, 10*hour)
				}
			})
		}
	}
	w.follow(w.hardCases("cross-seeds", w.percent(5)), func(m *member, s *swarm) { w.seed(m, s, 10*hour) })
}
