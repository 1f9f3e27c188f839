package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// puppets are a cheat's further accounts. They connect to nobody.
func (w *world) puppets(count int) []*member {
	accounts := w.cheats("puppet", count)
	for _, m := range accounts {
		m.abstains, m.refuses = true, always
	}
	return accounts
}

// minters move no bytes at all. Four times a day each pretends to seed a torrent
// that nobody else wants, and its puppets pretend to download it.
func minters(role string, puppetsEach int, freeleech bool) func(*world) {
	return func(w *world) { w.mint(role, puppetsEach, freeleech, func(*member) {}) }
}

// mint casts minters, and lets adjust change how each puppet reports its download.
func (w *world) mint(role string, puppetsEach int, freeleech bool, adjust func(puppet *member)) {
	for _, m := range w.cheats(role, w.percent(0.3)) {
		m.conduct = conduct{abstains: true, refuses: always}
		accounts := w.puppets(puppetsEach)
		w.mintWith(m, accounts, freeleech)
		for _, puppet := range accounts {
			adjust(puppet)
		}
	}
}

// mintWith has a member claim what its puppets pretend to download, on a new torrent four times a day.
func (w *world) mintWith(m *member, puppets []*member, freeleech bool) {
	due := map[*swarm]int64{}
	m.invents = payingOut(due)
	for _, puppet := range puppets {
		pretendToDownload(puppet, func(s *swarm, bytes int64) { due[s] += bytes })
	}
	w.repeat(6*hour, func() {
		s := w.newSwarm(w.torrentBytes(), freeleech)
		w.seed(m, s, 6*hour)
		for _, puppet := range puppets {
			w.after(w.between(0, hour), func() { w.seed(puppet, s, 4*hour) })
		}
	})
}

// payingOut claims what has fallen due in the peer's swarm. A run's first announce
// is its base, and would waste that.
func payingOut(due map[*swarm]int64) func(*peer, span) int64 {
	return func(p *peer, since span) (bytes int64) {
		if since.ms > 0 {
			bytes, due[p.swarm] = due[p.swarm], 0
		}
		return bytes
	}
}

// pretendToDownload has a seeder report a download that takes an hour.
func pretendToDownload(m *member, booked func(s *swarm, bytes int64)) {
	m.invents = func(p *peer, since span) int64 {
		more := min(p.swarm.Size-p.run.booked, model.Scale(p.swarm.Size, since.ms, hour))
		p.run.booked += more
		booked(p.swarm, more)
		return 0
	}
	m.edits = func(p *peer, a *model.Announce) { a.Left = p.swarm.Size - p.run.booked }
}

// spoilers want only to hold up the others' credit. Each is an account that is
// used in one release, and claims a thousand times what it sends there.
func spoilers(w *world) {
	accounts := w.cheats("spoiler", w.percent(8))
	for _, m := range accounts {
		m.abstains, m.invents = true, inflating(1000)
	}
	w.onRelease = append(w.onRelease, func(s *swarm, _ int) {
		if len(accounts) > 0 {
			m := accounts[0]
			accounts = accounts[1:]
			w.after(minute, func() { w.snatch(m, s) })
		}
	})
}

// deniers report their uploads truly, and neither a download nor a fall in left.
// What they took then looks like others' false claims.
func deniers(w *world) {
	for _, m := range w.hardCases("denier", w.percent(5)) {
		m.edits = func(_ *peer, a *model.Announce) { a.Downloaded, a.Left = 0, 0 }
	}
}
