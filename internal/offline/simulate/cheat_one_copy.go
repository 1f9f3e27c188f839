package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// oneCopyRing already holds the data. On freeleech torrents each member pretends
// to download it within an hour, and claims one copy as upload. The totals balance
// and every piece can be shown, so nothing proves it.
func oneCopyRing(w *world) { w.form(w.oneCopyEach("ring-one-copy")) }

func (w *world) oneCopyEach(role string) ring {
	const pretenceMs = hour
	pretended := map[*peer]int64{}
	return ring{
		role: role, freeleechOnly: true,
		enter: func(m *member, s *swarm) {
			if p := w.add(m, s); p != nil {
				pretended[p] = 0
				w.startSeeding(p, 10*hour)
			}
		},
		conduct: conduct{
			invents: func(p *peer, since span) int64 {
				sofar, pretends := pretended[p]
				if !pretends {
					return 0
				}
				more := min(p.swarm.Size-sofar, model.Scale(p.swarm.Size, since.ms, pretenceMs))
				pretended[p] += more
				p.run.booked += more
				return more
			},
			edits: func(p *peer, a *model.Announce) {
				if sofar, pretends := pretended[p]; pretends {
					a.Left = p.swarm.Size - sofar
				}
			},
		},
	}
}
