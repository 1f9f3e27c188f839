package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// These cheats spend a good record, or stay inside what honest books may be off by.

// turncoatRing is honest for the first two thirds of the run.
func turncoatRing(w *world) {
	inflate := w.whileFresh(inflating(ringFactor))
	w.form(ring{role: "ring-turncoat", conduct: conduct{invents: func(p *peer, since span) int64 {
		if w.endMs-w.nowMs > w.DurationMs/3 {
			return 0
		}
		return inflate(p, since)
	}}})
}

// rotatingRing takes turns: each member lies in one fresh swarm of five, and
// earns trust in the others.
func rotatingRing(w *world) {
	inflate := w.whileFresh(inflating(ringFactor))
	w.form(ring{role: "ring-rotating", conduct: conduct{invents: func(p *peer, since span) int64 {
		if model.Mix(uint64(p.truth.Member)<<8|uint64(p.swarm.InfoHash[0]))%5 != 0 {
			return 0
		}
		return inflate(p, since)
	}}})
}

// skimmers know every witness, and add a tenth to what they send to others.
func skimmers(w *world) {
	for _, m := range w.cheats("skimmer", w.percent(2)) {
		m.invents = inflatingToMembers(1.1)
	}
}

// gleaners send nothing. In each release that they join they claim 1% of a copy
// for each leecher that arrives, which is less than honest books can be off by.
func gleaners(w *world) {
	accounts := w.cheats("gleaner", w.percent(0.5))
	for _, m := range accounts {
		due := map[*swarm]int64{}
		m.conduct = conduct{abstains: true, refuses: always, invents: payingOut(due)}
		w.onStart = append(w.onStart, func(p *peer) {
			if p.got == 0 && p.session == nil && m.peerIn(p.swarm) != nil {
				due[p.swarm] += p.swarm.Size / 100
			}
		})
	}
	w.follow(accounts, func(m *member, s *swarm) { w.seed(m, s, day) })
}
