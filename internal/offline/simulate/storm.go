package simulate

import "math"

// stormMs is how long a storm lasts.
const stormMs = 2 * hour

// stormAlone is a stage with nothing but a storm, so nobody has a record.
func stormAlone(w *world) {
	w.enrol()
	w.stormAfter(0)
}

// surge is a storm half-way through the life of a community.
func surge(w *world) { w.stormAfter(w.DurationMs / 2) }

// stormAfter has every member join one torrent within ten minutes. While the
// storm lasts, announces and witness reports come late, twice or never.
func (w *world) stormAfter(delayMs int64) {
	const joiningMs, firstSeeders = 10 * minute, 10
	w.hire(max(witnessHostsMin, int(1.3*coverage*float64(w.Members))/witnessesPerHost))
	sources := w.hardCases("first-seeder", max(1, firstSeeders*w.Members/60_000))
	for _, m := range sources {
		w.connectBy(m, tenGig)
	}
	w.after(delayMs, func() {
		w.network.announces = stormyAnnounces
		w.network.reports = faults{lost: 0.002, late: 0.3, repeated: 0.1, lateMsMax: 20 * minute}
		w.network.impatienceMs = 3 * minute
		w.after(stormMs, func() { w.network = network{down: w.network.down} })
		s := w.newSwarm(2*gB, w.freeStorm)
		s.releasedMs, w.storm = w.nowMs, s
		for _, m := range w.members {
			if m.precedes {
				w.seed(m, s, forever)
			}
		}
		for _, m := range sources {
			w.seed(m, s, forever)
		}
		for _, m := range w.members {
			w.after(w.between(second, joiningMs), func() {
				switch {
				case m.joinsStorm != nil:
					m.joinsStorm(m, s)
				case m.abstains:
					w.after(joiningMs, func() { w.seed(m, s, day) })
				default:
					w.download(m, s, int64(w.around(2*hour, 1)))
				}
			})
		}
	})
}

// stormCheats hide in the crowd: 5% inflate as a ring does, and 1% only announce.
func stormCheats(w *world) {
	for _, m := range w.cheats("storm-inflater", w.percent(5)) {
		m.invents = inflating(ringFactor)
	}
	for _, m := range w.cheats("storm-faker", w.percent(1)) {
		w.equipFaker(m, faker{lie: whenShownLeechers})
	}
}

// harsh makes 45% of the members unconnectable, and has a quarter leave on finishing.
func harsh(w *world) {
	for _, m := range w.uncast {
		m.reachable = m.reachable && !w.chance(0.2)
	}
	w.onStart = append(w.onStart, func(p *peer) {
		if w.chance(0.25) {
			p.seedsMs = w.between(5*second, 2*minute)
		}
	})
}

// unwatched takes every witness offline.
func unwatched(w *world) { w.witnesses = nil }

// informedInflaters multiply by 11 all but what they send to witnesses.
func informedInflaters(w *world) {
	for _, m := range w.cheats("storm-informed-inflater", w.percent(5)) {
		m.invents = inflatingToMembers(ringFactor)
	}
}

// unfinishedInflaters multiply by 11, and always say that they lack one piece.
func unfinishedInflaters(w *world) {
	for _, m := range w.cheats("storm-unfinished-inflater", w.percent(5)) {
		m.invents, m.edits = inflating(ringFactor), lackOnePiece
	}
}

// smallInflaters multiply by 1.5 to 3 all but what they send to witnesses.
func smallInflaters(w *world) {
	for _, m := range w.cheats("storm-small-inflater", w.percent(5)) {
		m.invents = inflatingToMembers(1.5 * math.Pow(2, w.random.Float64()))
	}
}

// throttlers send at 5 to 40 Mbit/s to all but a probe, which gets a gigabit line. They claim
// three times their download, and at least 1.5 times their upload.
func throttlers(w *world) {
	for _, m := range w.cheats("storm-throttler", w.percent(5)) {
		w.connectBy(m, &lines[1+w.random.IntN(2)])
		m.unthrottledBytesPerMs = 750 * bytesPerMsPerMbit
		m.invents = func(p *peer, _ span) int64 {
			done := p.run.real
			toMembers := done.uploaded - done.toWitnesses
			return max(0, max(3*done.downloaded-toMembers, toMembers/2)-p.run.invented)
		}
	}
}
