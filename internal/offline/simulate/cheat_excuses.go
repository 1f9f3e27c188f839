package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// excusedFakers claim a copy of each release without having it. A puppet there lets left fall
// and reports no download, so that the gap has an innocent look and the faker may share what
// the real leechers back. One with a record first trades a few charged copies with that puppet.
func excusedFakers(role string, recordSwarms int64) func(*world) {
	return func(w *world) {
		for _, m := range w.cheats(role, w.percent(0.5)) {
			due, charged, puppet := map[*swarm]int64{}, map[*swarm]bool{}, w.puppets(1)[0]
			m.conduct = conduct{abstains: true, refuses: always, invents: payingOut(due)}
			pretendToDownload(puppet, func(s *swarm, bytes int64) { due[s] += bytes })
			pretend := puppet.edits
			puppet.edits = func(p *peer, a *model.Announce) {
				pretend(p, a)
				if !charged[p.swarm] {
					a.Downloaded = 0
				}
			}
			enter := func(s *swarm) {
				w.seed(m, s, 4*hour)
				w.after(minute, func() { w.seed(puppet, s, 3*hour) })
			}
			for range recordSwarms {
				w.after(w.between(0, hour), func() {
					s := w.newSwarm(w.torrentBytes(), false)
					charged[s] = true
					enter(s)
				})
			}
			w.onRelease = append(w.onRelease, func(s *swarm, _ int) {
				if !s.Freeleech && w.chance(0.2) {
					w.after(10*minute, func() { enter(s) })
				}
			})
		}
	}
}
