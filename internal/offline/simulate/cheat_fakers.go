package simulate

import "github.com/lanternhold/lanternhold/internal/cheat"

// fakedTorrents is how many torrents a ratio faker starts with.
const fakedTorrents = 15

// faker is a program that only announces, as a seeder of torrents that it does not have.
type faker struct {
	role      string
	reachable bool // it answers the handshake, and then chokes everyone
	lie       cheat.Lie
}

var constantly, whenShownLeechers = cheat.Steady(cheat.Always), cheat.Steady(cheat.WithLeechers)

// fake casts 1% of the members as such fakers. Each splits one total rate, mostly
// from 30 kB/s to 5 MB/s, over the torrents on which it claims.
func (w *world) fake(f faker) []*member {
	fakers := w.cheats(f.role, w.percent(1))
	for _, m := range fakers {
		w.equipFaker(m, f)
		for range fakedTorrents {
			w.after(w.between(0, w.IntervalMs), func() { w.seed(m, w.popular(), forever) })
		}
	}
	w.follow(fakers, func(m *member, s *swarm) { w.after(10*minute, func() { w.seed(m, s, day) }) })
	return fakers
}

func (w *world) equipFaker(m *member, f faker) {
	bytesPerMs := w.around(400, 1.2)
	m.reachable = f.reachable
	m.conduct = conduct{
		abstains: true, chokes: always,
		// It dials nobody, so only peers that dial it get a connection.
		refuses: func(*peer, *peer) bool { return !f.reachable },
		invents: w.telling(f.lie, bytesPerMs),
	}
}

func fakers(w *world) {
	for _, role := range []string{"faker-unreachable-constant", "faker-unreachable-shown", "faker-choking-constant", "faker-choking-shown", "faker-proxy"} {
		w.equip(role, 1)
	}
}

// informedFakers know every witness, and claim only when shown some other leecher.
func informedFakers(w *world) {
	for _, m := range w.fake(faker{role: "faker-informed", lie: whenShownLeechers}) {
		m.hears = func(p *peer) { p.shownLeechers, p.shownWitnesses = p.shownLeechers-p.shownWitnesses, 0 }
	}
}
