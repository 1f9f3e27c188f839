package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// These cheats hold the data and serve witnesses truly. They go after what is paid to honest members on trust.

// knownMinters are ordinary members. Four times a day each seeds a torrent that nobody wants,
// and claims a copy for a puppet that lets left fall and reports no download.
func knownMinters(w *world) {
	for _, m := range w.cheats("minter-known", w.percent(2)) {
		puppet := w.puppets(1)[0]
		w.mintWith(m, []*member{puppet}, false)
		pretend := puppet.edits
		puppet.edits = func(p *peer, a *model.Announce) {
			pretend(p, a)
			a.Downloaded = 0
		}
	}
}

// sweepers claim a copy for each leecher that arrives, so as to get whatever the other claims leave.
func sweepers(w *world) {
	accounts := w.cheats("sweeper", w.percent(1))
	for _, m := range accounts {
		due := map[*swarm]int64{}
		m.invents = payingOut(due)
		w.onStart = append(w.onStart, func(p *peer) {
			if p.got == 0 && p.truth.Member != 0 && p.member != m && m.peerIn(p.swarm) != nil {
				due[p.swarm] += p.swarm.Size
			}
		})
	}
	w.follow(accounts, w.snatch)
}
